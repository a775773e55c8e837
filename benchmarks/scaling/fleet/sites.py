"""The role of a machine that runs agents, each pinned to one core, and the sites that replay their uploads."""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

from .machine import Machine, compute_percentiles, print_result

SLOWDOWN_FACTOR = 20
# The agent trains at this nice value.
BUSY_LOOP = "import os\nos.nice(10)\nwhile True: pass"


def write_log(machine: Machine, site: str, omitted_day_count: int) -> None:
    source, target = machine.root / f"task/sites/{site}.parquet", machine.root / site / "log.parquet"
    target.unlink(missing_ok=True)
    if omitted_day_count == 0:
        target.hardlink_to(source)
        return
    # Only nights with growing logs need this package.
    from pyarrow import compute, parquet, scalar

    table = parquet.read_table(source)
    times = table["timestamp"]
    end = compute.max(times).as_py() - timedelta(days=omitted_day_count)
    parquet.write_table(table.filter(compute.less_equal(times, scalar(end, times.type))), target)


def start_agent(machine: Machine, site: str, core: int, omitted_day_count: int) -> None:
    config = 'credentials_directory = "credentials"\ndata_directory = "data"\nlogs = ["log.parquet"]\n'
    machine.invite_site(site, config + "".join(map(Path.read_text, machine.root.glob(f"task/sites/{site}.toml"))))
    machine.enrol_site(site).check_returncode()
    write_log(machine, site, omitted_day_count)
    machine.environments[site] = {"RUST_LOG": "info,pessimist_agent=debug"}
    command = ["-c", str(core), str(machine.binary), "site", "--config", "site.toml"]
    machine.start_process(site, *command, binary=Path("taskset"))


def start_replay(machine: Machine, sites: list[str]) -> None:
    arguments = machine.arguments
    command = [arguments.replay_binary.resolve(), "cluster", *(f"{site}/data" for site in sites)]
    command += [f"--site-count={len(sites) * arguments.replay_factor}", f"--last-run={len(arguments.nights)}"]
    command += [f"--name-prefix=replay-{arguments.machine_index}"] + ["--audit"] * arguments.audit
    machine.processes["replay"] = subprocess.Popen(command, cwd=machine.root, stdout=subprocess.PIPE)


def measure_night(machine: Machine, sites: list[str], run: int) -> None:
    log_offsets = {site: len(machine.read_output(site)) for site in sites}
    machine.enter_barrier(f"run{run}", machine.arguments.machine_index)
    machine.poll_until(lambda: len(machine.fetch_json("/v1/runs")) == run)
    machine.poll_until(lambda: machine.fetch_json(f"/v1/runs/{run}")["finished_at_ms"], 0.5)
    record = machine.fetch_json(f"/v1/runs/{run}")
    for name in [name for name in machine.processes if name.startswith("busy")]:
        machine.kill_process(name)

    def list_policy_times() -> list[float]:
        paths = [machine.root / site / "data/released/release.json" for site in sites]
        times = [path.stat().st_mtime if path.exists() else 0 for path in paths]
        return times if min(times) * 1000 > record["finished_at_ms"] else []

    policy_times = machine.poll_until(list_policy_times) if machine.fetch_json("/v1/status")["release"] else []
    logs = "".join(machine.read_output(site)[offset:] for site, offset in log_offsets.items())
    print_result(
        run=run,
        last_policy_seconds=round(max(policy_times) - record["started_at_ms"] / 1000, 1) if policy_times else None,
        acknowledgement=compute_percentiles(
            int(ms) / 1000 for ms in re.findall(r"upload sent.*duration_ms=(\d+)", logs)
        ),
    )


def run_sites(machine: Machine) -> None:
    arguments, available_cores = machine.arguments, sorted(os.sched_getaffinity(0))
    options = [f"--{name}={getattr(arguments, name)}" for name in ("form", "scale", "seed")]
    machine.run_process("generate", "task", "--sites", arguments.site_count, *options).check_returncode()
    logs = sorted(machine.root.glob("task/sites/*.parquet"), key=lambda path: (-path.stat().st_size, path.name))
    sites = [path.stem for path in logs[arguments.machine_index :: arguments.machine_count]]
    for path in logs:
        if path.stem not in sites:
            path.unlink()
    cores = [available_cores[index % len(available_cores)] for index in range(len(sites))]
    omitted_day_count = sum(night.kind in ("following", "slow") for night in arguments.nights)
    node_count = len(machine.replica_addresses) + len(arguments.workers)
    machine.poll_until(lambda: len(machine.fetch_json("/v1/status")["nodes"]) == node_count)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda site, core: start_agent(machine, site, core, omitted_day_count), sites, cores))
    if arguments.replay_factor:
        start_replay(machine, sites)

    for run, night in enumerate(arguments.nights, 1):
        if night.kind in ("following", "slow"):
            omitted_day_count -= 1
            for site in sites:
                write_log(machine, site, omitted_day_count)
        has_slow_site = night.kind == "slow" and arguments.machine_index == 0
        for index in range(SLOWDOWN_FACTOR - 1 if has_slow_site else 0):
            command = ["taskset", "-c", str(cores[0]), sys.executable, "-c", BUSY_LOOP]
            machine.processes[f"busy-{index}"] = subprocess.Popen(command)
        if run == len(arguments.nights):
            machine.exit_event.wait(arguments.idle_seconds)
        measure_night(machine, sites, run)
        if has_slow_site:
            first_round = machine.fetch_json(f"/v1/runs/{run}")["first_round"]
            uploads = machine.fetch_json(f"/v1/sites/{sites[0]}/uploads")
            statuses = [upload["status"] for upload in uploads if upload["receipt"]["round"] >= first_round]
            print_result(run=run, slow_site_merged_count=statuses.count("merged"))
    if arguments.replay_factor:
        for result in map(json.loads, machine.processes["replay"].communicate()[0].splitlines()):
            print_result(**compute_percentiles(result.pop("latencies")), **result)
    machine.enter_barrier("done", arguments.machine_index)
