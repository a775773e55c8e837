"""Runs `pessimist` commands, and measures their time."""

import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from subprocess import DEVNULL

Timings = Iterator[tuple[str, float]]


@dataclass
class Measurement:
    seconds: float
    exit_code: int
    stderr: str


@dataclass
class Runner:
    binary: Path
    directory: Path
    memory_cap_bytes: int = resource.RLIM_INFINITY

    def start_process(self, command: str, stdout: int = DEVNULL, stderr: int = DEVNULL) -> subprocess.Popen[bytes]:
        """`command` holds the arguments and redirections, in shell syntax."""
        return subprocess.Popen(
            ["sh", "-c", f'exec "$0" {command}', self.binary],
            cwd=self.directory,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (self.memory_cap_bytes,) * 2),
            stdout=stdout,
            stderr=stderr,
        )

    def measure_command(self, command: str) -> Measurement:
        with tempfile.TemporaryFile("w+", errors="replace") as stderr:
            started_at = time.monotonic()
            exit_code = self.start_process(command, stderr=stderr.fileno()).wait()
            seconds = time.monotonic() - started_at
            stderr.seek(0)
            return Measurement(seconds, exit_code, stderr.read())

    def run_command(self, command: str) -> Measurement:
        measurement = self.measure_command(command)
        if measurement.exit_code != 0:
            raise RuntimeError(f"`pessimist {command}` failed: {measurement.stderr}")
        return measurement


def time_commands(runner: Runner, *commands: str) -> Timings:
    """A command's label is its text before `|`, if it has one."""
    for command in commands:
        yield command.split("|")[0].strip(), runner.run_command(command.replace("|", " ")).seconds
