"""Records the uploads and the training times of real agents."""

import argparse
import json
import os
import shutil
from pathlib import Path

from .machine import Machine, open_machine

# A slot's file starts with 8 bytes of magic, its number in 8 bytes, and a hash of 32.
SLOT_HEADER_BYTES = 48
# Every round waits for every agent, so that no training is cut short.
TIMING = dict.fromkeys(["min_grace_ms", "straggler_cap_ms", "liveness_timeout_ms"], 600_000)
SCAN_INTERVAL_SECONDS = 0.005


class Recorder:
    """Copies each upload of one agent. Its training lasted from the model file's last write to the outbox's."""

    def __init__(self, data_directory: Path, output_directory: Path) -> None:
        self.outbox, self.model = data_directory / "outbox.bin", data_directory / "latest-model.bin"
        self.output_directory = output_directory
        self.training_seconds: list[float] = []
        self.previous: tuple[bytes, float, float] = (b"", 0, 0)
        self.recorded_header = b""
        output_directory.mkdir(parents=True)

    def scan_outbox(self) -> None:
        if not self.outbox.exists():
            return
        current = (self.outbox.read_bytes(), self.outbox.stat().st_mtime, self.model.stat().st_mtime)
        contents, written_at, model_at = current
        # The file is overwritten in place, so it counts as complete when two scans agree.
        if current == self.previous and contents[:SLOT_HEADER_BYTES] != self.recorded_header:
            assert written_at > model_at, f"the next model arrived before {self.outbox} was read"
            self.recorded_header = contents[:SLOT_HEADER_BYTES]
            path = self.output_directory / f"{len(self.training_seconds)}.safetensors"
            path.write_bytes(contents[SLOT_HEADER_BYTES:])
            self.training_seconds.append(round(written_at - model_at, 3))
            (self.output_directory / "training-seconds.json").write_text(json.dumps(self.training_seconds))
        self.previous = current


def start_agent(machine: Machine, log_path: Path, core: int, settings: str = "") -> None:
    site, options = log_path.stem, ["--config", "site.toml"]
    directory = machine.root / site
    directory.mkdir()
    config = f'credentials_directory = "credentials"\ndata_directory = "data"\nlogs = ["{log_path}"]\n'
    (directory / "site.toml").write_text(
        config + settings + "".join(map(Path.read_text, log_path.parent.glob(f"{site}.toml")))
    )
    (directory / "site.token").write_text(json.loads(machine.run_command("sites", "invite", site, "--json"))["token"])
    machine.run_command("enrol", *options, "--token-file", "site.token", directory=site)
    machine.start_process([machine.binary, "site", *options], site, [core], directory / "agent.log")


def record_trace(arguments: argparse.Namespace) -> None:
    trace_directory, cores = arguments.trace_directory.resolve(), sorted(os.sched_getaffinity(0))
    with open_machine(arguments) as machine:
        options = [f"--sites={arguments.agent_count}", f"--form={arguments.form}", f"--seed={arguments.seed}"]
        machine.run_command("generate", "task", *options)
        shutil.copytree(machine.root / "task", trace_directory / "task", ignore=shutil.ignore_patterns("sites"))
        replicas = [f"{name}=127.0.0.1:{arguments.first_port + 2 * index}" for index, name in enumerate("abc")]
        machine.run_command("cluster", "create", "--task", "task", *replicas)
        for name in "abc":
            machine.start_node(name, cores[arguments.agent_count :] or cores, machine.root / f"{name}.log")
        logs = sorted(machine.root.glob("task/sites/*.parquet"))
        for index, path in enumerate(logs):
            start_agent(machine, path, cores[index % len(cores)])
        recorders = [
            Recorder(machine.root / path.stem / "data", trace_directory / "uploads" / path.stem) for path in logs
        ]
        machine.start_run(len(logs), arguments.round_count, TIMING)

        def scan_outboxes() -> bool:
            for recorder in recorders:
                recorder.scan_outbox()
            return all(len(recorder.training_seconds) == arguments.round_count for recorder in recorders)

        machine.wait_until(scan_outboxes, SCAN_INTERVAL_SECONDS)
