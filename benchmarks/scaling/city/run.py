"""The roles of one machine. Each writes its measurements to the results directory."""

import argparse
import json
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait

from tools.harness.https import send_request

from .faults import Target
from .machine import Machine, open_machine
from .sampling import Sampler, create_profile_command, summarize_profile

SAMPLE_INTERVAL_SECONDS = 0.1
# The other machines must see the last barrier before the cluster loses its quorum.
EXIT_DELAY_SECONDS = 3
TOTAL_PATTERN = re.compile(r"\w+_(sum|count|total)[ {]")


def run_node(machine: Machine, arguments: argparse.Namespace, name: str, cores: range) -> None:
    results, profile_path = arguments.results_directory, machine.root / f"{name}.perf"
    target, sampler = (
        Target(machine, name, lambda: machine.start_node(name, cores, results / f"node-{name}.log")),
        Sampler(cores, arguments.interface),
    )
    command = create_profile_command(target.process.pid, profile_path)
    profiler = machine.start_process(command, ".", cores, results / f"perf-{name}.log") if arguments.profile else None
    with ThreadPoolExecutor() as pool:
        end = pool.submit(machine.wait_for_barriers, ["end"])
        faults = pool.submit(target.inject_faults, arguments.faults)
        while not wait([end], SAMPLE_INTERVAL_SECONDS).done:
            sampler.record_sample(target.process.pid)
    address = machine.read_node_config(name)["api_address"]
    metrics = send_request(address, machine.root / "cluster/operator", "GET", "/metrics").body.decode()
    result = {
        "name": name,
        "core_count": len(cores),
        "samples": sampler.samples,
        "faults": faults.result(),
        "metrics": dict(line.rsplit(" ", 1) for line in metrics.splitlines() if TOTAL_PATTERN.match(line)),
    }
    if profiler:
        profiler.send_signal(signal.SIGINT)
        profiler.wait()
        result["profile"] = summarize_profile(profile_path)
    (results / f"node-{name}.json").write_text(json.dumps(result))
    time.sleep(EXIT_DELAY_SECONDS)


def run_generator(machine: Machine, arguments: argparse.Namespace, index: str, cores: range) -> None:
    command = [arguments.generator_binary.resolve(), "cluster", (arguments.trace_directory / "uploads").resolve()]
    command += [f"--site-count={arguments.site_count}", f"--seed={arguments.seed}"]
    command += [f"--generator-count={arguments.generator_count}", f"--generator-index={index}"]
    machine.fetch_json("/v1/status")
    # Beyond 14,000 connections to one address, Linux spends most of a generator's time on finding a free port.
    if not machine.list_shards():
        aliases = [address.replace("127.0.0.1", f"127.0.0.{int(index) + 1}") for address in machine.addresses]
        command += ["--addresses", *aliases]
    output_path, sampler = arguments.results_directory / f"sites-{index}.jsonl", Sampler(cores, arguments.interface)
    target = Target(machine, index, lambda: machine.start_process(command, ".", cores, output_path))
    with ThreadPoolExecutor() as pool:
        faults = pool.submit(target.inject_faults, [fault for fault in arguments.faults if fault.target == index])
        while target.process.poll() is None:
            sampler.record_sample(target.process.pid)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        assert target.process.returncode == 0, f"generator {index} failed; see {output_path}"
    result = {
        "name": f"generator {index}",
        "core_count": len(cores),
        "samples": sampler.samples,
        "faults": faults.result(),
    }
    (arguments.results_directory / f"generator-{index}.json").write_text(json.dumps(result))
    machine.enter_barrier(f"generator-{index}")


def run_operator(machine: Machine, arguments: argparse.Namespace) -> None:
    machine.fetch_json("/v1/status")
    for name in machine.list_shards():
        if next((fault.action for fault in arguments.faults if fault.target == name), None) != "join":
            machine.add_shard(name)
    machine.start_run(arguments.site_count, arguments.round_count, {})
    deadline = time.monotonic() + arguments.timeout_seconds
    machine.wait_until(lambda: machine.fetch_json("/v1/runs/1")["finished_at_ms"] or time.monotonic() > deadline, 1)
    record = machine.fetch_json("/v1/runs/1/cancel", b"")
    machine.wait_for_barriers(f"generator-{index}" for index in range(arguments.generator_count))
    audit = subprocess.run([machine.binary, "audit", "--json"], cwd=machine.root, capture_output=True, text=True)
    result = {
        "run": record,
        "rounds": [item | {"missing_sites": None} for item in machine.fetch_json("/v1/rounds")],
        "manifests": [version["manifest"] for version in machine.fetch_json("/v1/versions")],
        "terms": [report["health"]["term"] for report in machine.fetch_json("/v1/status")["node_reports"]],
        "audit": {"exit_code": audit.returncode, "output": audit.stdout + audit.stderr},
        "upload_bytes": next(arguments.trace_directory.glob("uploads/*/0.safetensors")).stat().st_size,
    }
    (arguments.results_directory / "ledger.json").write_text(json.dumps(result))
    machine.enter_barrier("end")


def run_roles(arguments: argparse.Namespace) -> None:
    arguments.results_directory.mkdir(parents=True, exist_ok=True)
    role_count = len(arguments.nodes) + len(arguments.generators) + 1
    with ThreadPoolExecutor(role_count) as pool, open_machine(arguments) as machine:
        shutil.copytree(arguments.cluster_directory, machine.root / "cluster")
        roles = [pool.submit(run_node, machine, arguments, *role) for role in arguments.nodes]
        roles += [pool.submit(run_generator, machine, arguments, *role) for role in arguments.generators]
        if arguments.operator:
            roles.append(pool.submit(run_operator, machine, arguments))
        for role in wait(roles, return_when=FIRST_EXCEPTION).done:
            role.result()
