"""The processes under test, with their disks and clocks."""

import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

from tools.harness.cluster import Cluster
from tools.harness.faketime import FAKETIME_LIBRARY, build_faketime_preload

FSYNC_LIBRARY_NAME = "failing_fsync.so"
DISK_SIZE_BYTES = 2 << 30


async def run_command(binary: Path, directory: Path, *arguments: str, input_text: str = "") -> str:
    process = await asyncio.create_subprocess_exec(
        binary, *arguments, cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    output, errors = await process.communicate(input_text.encode())
    if process.returncode:
        raise RuntimeError(f"{' '.join(arguments)} exited with {process.returncode}: {(output + errors)[-1000:]!r}")
    return output.decode()


def write_until_full(path: Path) -> None:
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))


class Process:
    """One machine of `cluster`."""

    def __init__(self, cluster: Cluster, machine: str, *arguments: str) -> None:
        self.directory = cluster.root / machine
        self.name = self.directory.name
        self.binary = cluster.binary
        self.lease_directory = cluster.get_lease_directory(machine)
        self.environment = cluster.environments.setdefault(machine, {})
        # If true, an exit is a violation.
        self.is_supervised = True
        self._cluster, self._machine, self._arguments = cluster, machine, arguments

    @property
    def child(self) -> subprocess.Popen[bytes] | None:
        return self._cluster.processes.get(self._machine)

    def start_process(self, *extra_arguments: str) -> None:
        self.kill_process()
        self._cluster.start_process(self._machine, *self._arguments, *extra_arguments, binary=self.binary)

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.child:
            self.child.send_signal(signal_number)

    async def resume_after_data_loss(self) -> None:
        """Acts as the engineer of an agent that rejoined with an empty disk, and that must therefore hold releases."""
        status = json.loads(await run_command(self.binary, self.directory, "policy", "show", "--json"))
        if not status["is_held_after_data_loss"] or status["has_policy"]:
            raise RuntimeError(f"{self.name} lost its disk, but does not hold releases: {status}")
        await run_command(self.binary, self.directory, "policy", "resume")

    def kill_process(self) -> None:
        if self.child:
            self._cluster.kill_process(self._machine)

    async def stop_with_signal(self, signal_number: signal.Signals) -> None:
        """Raises `RuntimeError` unless the exit code is 0."""
        assert self.child
        self.is_supervised = False
        self.child.send_signal(signal_number)
        try:
            if exit_code := await asyncio.to_thread(self.child.wait):
                raise RuntimeError(f"{self.name} exited with {exit_code}")
        finally:
            self.kill_process()
            self.is_supervised = True

    def list_thread_states(self) -> list[str]:
        """Returns the kernel's status line and wait channel of each thread, and of those of the child processes."""
        lines, pid = [], str(self.child and self.child.pid)
        for process in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                parent = Path("/proc", process, "stat").read_text().rpartition(")")[2].split()[1]
                for thread in Path("/proc", process, "task").iterdir() if pid in (process, parent) else ():
                    lines.append(f"{(thread / 'wchan').read_text()} {(thread / 'stat').read_text().strip()}")
        return lines

    def read_output(self) -> str:
        return self._cluster.read_output(self._machine)

    def has_exited(self) -> bool:
        """Returns true if the process ended without a call of `kill_process`."""
        return self.child is not None and self.child.poll() is not None


class Replica(Process):
    def __init__(self, cluster: Cluster, name: str, power_loss_probability: float, seed: int) -> None:
        """`power_loss_probability` is the share of the kills that also delete the runtime record."""
        super().__init__(cluster, name, "coordinator", "--config", "coordinator.toml")
        self._power_loss_probability, self._random = power_loss_probability, random.Random(f"{seed}/{name}")
        directory = self.directory
        self.disk = directory / "disk"
        self.data_directory = self.disk / "data"
        self.snapshot_directory = directory / "snapshot"
        self.disk.mkdir()
        self.has_own_disk = os.geteuid() == 0 and self._run_mount(
            "-t", "tmpfs", "-o", f"size={DISK_SIZE_BYTES}", "tmpfs"
        )
        self.set_clock_offset(0)
        self.fsync_failure_path = directory / "fsync-fails"
        self.environment["LD_PRELOAD"] = str(cluster.root / FSYNC_LIBRARY_NAME)
        if FAKETIME_LIBRARY:
            self.environment["LD_PRELOAD"] += f":{build_faketime_preload(cluster.root)}"
            self.environment |= {
                "FAKETIME_TIMESTAMP_FILE": str(directory / "clock-offset"),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }

    def _run_mount(self, *arguments: str) -> bool:
        return subprocess.run(["mount", *arguments, self.disk], capture_output=True).returncode == 0

    def kill_process(self) -> None:
        if self.child and self._random.random() < self._power_loss_probability:
            self.lose_power()
        self.crash_process()

    def crash_process(self) -> None:
        super().kill_process()

    def lose_power(self) -> None:
        self._cluster.lose_power(self._machine)

    def kill_and_unmount(self) -> None:
        self.lose_power()
        if self.has_own_disk:
            subprocess.run(["umount", "--lazy", self.disk], check=True)

    def set_clock_offset(self, offset_seconds: int) -> None:
        self.clock_offset_seconds = offset_seconds
        (self.directory / "clock-offset.new").write_text(f"{offset_seconds:+}\n")
        (self.directory / "clock-offset.new").replace(self.directory / "clock-offset")

    async def take_snapshot(self) -> None:
        """Copies the data directory of the paused process, like a virtual machine's snapshot."""
        assert self.child
        shutil.rmtree(self.snapshot_directory, ignore_errors=True)
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        await run_command(Path("cp"), self.directory, "-a", str(self.data_directory), str(self.snapshot_directory))
        self.send_signal(signal.SIGCONT)

    def wipe_disk(self) -> None:
        shutil.rmtree(self.data_directory)

    async def roll_back_disk(self) -> None:
        self.wipe_disk()
        await run_command(Path("cp"), self.directory, "-a", str(self.snapshot_directory), str(self.data_directory))

    def list_files(self) -> list[Path]:
        return sorted(Path(parent, name) for parent, _, names in os.walk(self.data_directory) for name in names)

    def fill_disk(self, free_bytes: int) -> None:
        """Shrinks the file system, which needs less memory than filling it, and fills the rest if `free_bytes` is 0."""
        if not self._run_mount("-o", f"remount,size={shutil.disk_usage(self.disk).used + free_bytes + (8 << 20)}"):
            raise RuntimeError(f"cannot shrink {self.disk}")
        if free_bytes == 0:
            write_until_full(self.disk / "filler")

    def free_disk(self) -> None:
        (self.disk / "filler").unlink(missing_ok=True)
        self._run_mount("-o", f"remount,size={DISK_SIZE_BYTES}")
