"""The command line of the fault test. See README.md."""

import argparse
import asyncio
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .campaign import (
    ARCHIVE_FAULT_NAMES,
    COMMAND_FAULT_NAMES,
    HISTORY_NAME,
    SCENARIOS,
    SECOND_TASK_FAULT_NAMES,
    Campaign,
    draw_faults,
    run_campaign,
)
from .checker import Verdict, check_history
from .history import read_history
from .remote import record_remote_runs
from .task import write_task

GROWTH_FAULT_NAME = "restore_sole_replica"
FAULT_NAMES = [name for name in SCENARIOS if name != GROWTH_FAULT_NAME]


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.fault_test", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run campaigns on loopback, and check their histories")
    run.add_argument("--campaigns", type=int, default=20, help="even seeds have 3 replicas, and odd seeds 5")
    run.add_argument("--faults", type=int, default=50, help="faults in each campaign")
    run.add_argument("--jobs", type=int, default=4, help="concurrent campaigns; each needs about 1.5 cores")
    run.add_argument("--only", nargs="+", choices=FAULT_NAMES, default=FAULT_NAMES, metavar="FAULT")
    run.add_argument("--critic-width", type=int, default=8, help="8 gives uploads of 12 kB, and 512 of 2 MB")
    run.add_argument("--certificate-lifetime", type=int, metavar="SECONDS", help="120 renews them during the faults")
    run.add_argument("--power-loss", type=float, default=0.5, metavar="PROBABILITY", help="for each kill of a replica")
    run.add_argument("--no-archive", action="store_true", help="also omits the faults that need an archive")
    run.add_argument("--second-task", type=int, default=0, metavar="SITES", help="also omits some faults")
    run.add_argument("--grow", action="store_true", help="grow from 1 replica to 3, and restore its first directory")
    task = commands.add_parser("write-task", help="write DIRECTORY/task, for a cluster on other machines")
    load = commands.add_parser("load", help="record and check runs on the cluster of DIRECTORY/cluster")
    load.add_argument("--seconds", type=float, default=0, help="start further runs until this time has passed")
    check = commands.add_parser("check", help="check the history in DIRECTORY again")
    for command in (run, task, load, check):
        command.add_argument("directory", type=parse_path)
    for command in (run, task):
        command.add_argument("--fleet-check", action="store_true", help="instead of a reference command")
    for command in (run, load):
        command.add_argument("--binary", type=parse_path, default="target/release/pessimist")
        command.add_argument("--seed", type=int, default=0, help="of the first campaign")
        command.add_argument("--sites", type=int, default=120)
    return parser.parse_args()


def run_and_report(campaign: Campaign) -> Verdict:
    verdict = run_campaign(campaign)
    (campaign.directory / "verdict.json").write_text(json.dumps(vars(verdict), indent=1))
    outcome = f"VIOLATED {json.dumps(verdict.violations, indent=1)}" if verdict.violations else "passed"
    fault_count = verdict.faults_by_name.total()
    print(f"seed {campaign.seed}, {campaign.replica_count} replicas, {fault_count} faults: {outcome}", flush=True)
    return verdict


def run_campaigns(arguments: argparse.Namespace) -> list[Verdict]:
    names = [name for name in arguments.only if not (arguments.fleet_check and name in COMMAND_FAULT_NAMES)]
    if not names:
        sys.exit("error: every fault in --only needs a reference command, which --fleet-check replaces")
    if arguments.no_archive and not (names := [name for name in names if name not in ARCHIVE_FAULT_NAMES]):
        sys.exit("error: every fault in --only needs an archive")
    if arguments.second_task and not (names := [name for name in names if name in SECOND_TASK_FAULT_NAMES]):
        sys.exit("error: no fault in --only runs beside a second task")
    first_names = [GROWTH_FAULT_NAME] if arguments.grow else []
    campaigns = [
        Campaign(
            binary=arguments.binary,
            directory=arguments.directory / f"seed-{seed}",
            seed=seed,
            replica_count=1 if arguments.grow else 5 if seed % 2 else 3,
            score_sign=-1 if seed // 2 % 2 else 1,
            site_count=arguments.sites,
            fault_names=first_names + draw_faults(seed, names, arguments.faults),
            critic_width=arguments.critic_width,
            certificate_lifetime_seconds=arguments.certificate_lifetime,
            has_fleet_check=arguments.fleet_check,
            power_loss_probability=arguments.power_loss,
            has_archive=not arguments.no_archive,
            second_task_site_count=arguments.second_task,
        )
        for seed in range(arguments.seed, arguments.seed + arguments.campaigns)
    ]
    with ProcessPoolExecutor(arguments.jobs) as executor:
        return list(executor.map(run_and_report, campaigns))


def print_totals(verdicts: list[Verdict]) -> None:
    for name in ("faults_by_name", "faults_by_phase", "counts"):
        totals: Counter[str] = sum((getattr(verdict, name) for verdict in verdicts), Counter())
        print(f"{name}: {json.dumps(dict(sorted(totals.items())))}")
    if recoveries := sorted(item for verdict in verdicts for item in verdict.recovery_seconds):
        print(f"seconds from heal to publication: median {recoveries[len(recoveries) // 2][0]}, max {recoveries[-1]}")
    print(f"{sum(bool(verdict.violations) for verdict in verdicts)} of {len(verdicts)} histories have violations")


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory
    if arguments.command == "write-task":
        write_task(directory / "task", control_directory=None, score_sign=1, has_fleet_check=arguments.fleet_check)
        return 0
    if arguments.command == "run":
        verdicts = run_campaigns(arguments)
    else:
        if arguments.command == "load":
            asyncio.run(
                record_remote_runs(arguments.binary, directory, arguments.sites, arguments.seed, arguments.seconds)
            )
        verdicts = [check_history(read_history(directory / HISTORY_NAME))]
        print(f"violations: {json.dumps(verdicts[0].violations, indent=1)}")
    print_totals(verdicts)
    return int(any(verdict.violations for verdict in verdicts))


if __name__ == "__main__":
    sys.exit(main())
