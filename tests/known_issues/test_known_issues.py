"""Runs one script for each open bug. journal/bugs/open names each script with hyphens, and describes its bug.

A script exits with 0 if the behavior is right and with `BUG_EXIT_STATUS` if the bug shows. Any other status is a failed
set-up, which is reported as such. With `--control`, a script leaves its trigger out and must exit with 0.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import warnings
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
BUG_EXIT_STATUS = 3
TIMEOUT_SECONDS = 170
# Most scripts wait for a timeout. The limit on CPUs keeps the others from slowing the tests of other workers.
CONCURRENT_SCRIPT_COUNT, CPU_COUNT = 16, 8
# The PID namespace also ends processes that left the group. Replicas keep records in /dev/shm, under their address.
NAMESPACE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-c"]
NAMESPACE_SCRIPT = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?'

# These depend on the kernel, so they may pass by chance.
CASES = [
    "operations/full_btrfs_disk_stops_commits",
]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def run_script(case: str, binary: Path, directory: Path) -> tuple[int | None, str]:
    """Returns the exit status, or None after `TIMEOUT_SECONDS`, and the end of the output."""
    directory.mkdir(parents=True)
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-CPU_COUNT:]))
    script_command = ["taskset", "--cpu-list", cpus, sys.executable, "-B", "-u", DIRECTORY / f"{case}.py"]
    environment = os.environ | {
        "PESSIMIST_BINARY": str(binary),
        "PYTHONPATH": f"{REPOSITORY}:{REPOSITORY / 'tests/operations'}",
        "TMPDIR": str(directory),
    }
    log_path = directory / "output.log"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [*NAMESPACE_COMMAND, NAMESPACE_SCRIPT, "sh", *script_command],
            cwd=directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        exit_status = process.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        exit_status = None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    return exit_status, log_path.read_text(errors="replace")[-2000:]


@pytest.fixture(scope="module")
def results(request, binary):
    """Starts the scripts of all selected cases, and maps each case to the future of `run_script`."""
    cases = [item.callspec.params["case"] for item in request.session.items if item.path == request.path]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        executor = ThreadPoolExecutor(CONCURRENT_SCRIPT_COUNT)
        yield {case: executor.submit(run_script, case, binary, Path(name, case)) for case in cases}
        executor.shutdown(cancel_futures=True)


@pytest.mark.xfail(reason="the bug shows", raises=AssertionError, strict=False)
@pytest.mark.parametrize("case", CASES)
def test_known_issue(results: dict[str, Future], case: str) -> None:
    exit_status, output = results[case].result()
    if exit_status not in (0, BUG_EXIT_STATUS):
        warnings.warn(f"the set-up of {case} failed with exit_status {exit_status}:\n{output}", stacklevel=1)
        pytest.xfail("THE SET-UP FAILED, so this run says nothing about the bug")
    assert exit_status == 0, output
