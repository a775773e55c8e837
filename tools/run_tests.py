"""Runs the built Rust test executables, the doc tests and pytest at the same time. Arguments go to pytest.

`cargo test` runs one executable at a time, and most cluster tests only wait. nextest would start a process for each
test, and so fit the shared models of `supervisor` and `site-policy` again for each.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CORE_COUNT = len(os.sched_getaffinity(0))
# The tests of these crates have deadlines in real time. All others get only the CPU time that would be idle.
REAL_TIME_CRATES = {
    "agent",
    "archive",
    "consensus",
    "control",
    "coordinator",
    "protocol",
    "reference-check",
    "round",
    "site-store",
}
# A worker's cluster uses several cores in bursts. More workers delay the sites' and replicas' low-priority threads.
PYTEST_WORKER_COUNT = max(1, CORE_COUNT * 3 // 8)
IDLE_PRIORITY_COMMAND = ["chrt", "--idle", "0"]


@dataclass
class Job:
    name: str
    command: list[str]
    directory: Path = REPOSITORY


def list_rust_jobs() -> list[Job]:
    # With the tests' targets, the binary shares their features and their compiled dependencies.
    command = "cargo build --workspace --locked --bins --tests --examples --message-format=json-render-diagnostics"
    jobs = []
    for line in subprocess.check_output(command.split(), cwd=REPOSITORY).splitlines():
        message = json.loads(line)
        if message["reason"] == "compiler-artifact" and message["profile"]["test"]:
            directory = Path(message["manifest_path"]).parent
            prefix = [] if directory.name in REAL_TIME_CRATES else IDLE_PRIORITY_COMMAND
            arguments = ["--include-ignored", f"--test-threads={max(2, CORE_COUNT // 4)}"]
            name = os.path.relpath(message["target"]["src_path"], REPOSITORY)
            jobs.append(Job(name, [*prefix, message["executable"], *arguments], directory))
    return [*jobs, Job("doc tests", [*IDLE_PRIORITY_COMMAND, "cargo", "test", "--workspace", "--locked", "--doc"])]


def run_job(job: Job) -> tuple[str, bool]:
    """Prints the job's output in one piece. Returns a line for the summary, and whether the job passed."""
    start = time.monotonic()
    result = subprocess.run(job.command, cwd=job.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    print(f"=== {job.name}\n{result.stdout.decode(errors='replace')}", flush=True)
    status = "FAILED" if result.returncode else "passed"
    return f"{status} {time.monotonic() - start:4.0f} s  {job.name}", result.returncode == 0


def main() -> None:
    # A seeded test then has the same result on every CPU. The tests of `nn` still run each instruction set.
    os.environ["PESSIMIST_NO_AVX512"] = "1"
    rust_jobs = list_rust_jobs()
    # Each test runs a cluster of several processes, which would each start a thread for every core.
    thread_limits = ["env", "RAYON_NUM_THREADS=4", "TOKIO_WORKER_THREADS=2", "OMP_NUM_THREADS=2"]
    pytest_options = ["-rfEs", f"--numprocesses={PYTEST_WORKER_COUNT}", "--dist=loadgroup", *sys.argv[1:]]
    pytest_job = Job("pytest", [*thread_limits, sys.executable, "-m", "pytest", *pytest_options])
    with ThreadPoolExecutor(max(1, CORE_COUNT // 4)) as executor:
        futures = [executor.submit(run_job, job) for job in [pytest_job, *rust_jobs]]
        results = [future.result() for future in as_completed(futures)]
    print(*(line for line, _ in results), sep="\n")
    sys.exit(not all(has_passed for _, has_passed in results))


if __name__ == "__main__":
    main()
