"""Checks the promises with 2,000 sites in two tasks, shards, history files, experiments and staged releases.

python -m tools.fault_test.scale /tmp/scale --binary target/release/pessimist

Each campaign needs about ten idle cores. It ends by planting violations, which the checker must report.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import planted_violations as planted
from .__main__ import parse_path, print_totals
from .campaign import SCENARIOS, Campaign, record_campaign
from .checker import Checker, Verdict, check_history
from .fleet import FleetWorkload
from .history import Json, merge_histories
from .second_task import SECOND_DIRECTORY_NAME
from .shards import SHARD_SCENARIOS
from .staging import StagedWorkload
from .staging_checker import StagedTaskChecker

SHARD_COUNT = 3
# The replica count, whether there is an archive, and the faults.
CAMPAIGNS = {
    "archive": (
        3,
        True,
        ["kill_shards_and_leader", "pause_shards", "roll_back_disk", "lose_archive", "recover_archive_beside_shards"]
        + ["wipe_shards", "resume_memory_snapshots", "lose_all_unsynced_writes", "partition_symmetric"]
        + ["corrupt_shards", "reboot_all_nodes", "withdraw_release", "verify_history_files"],
    ),
    "backup": (
        3,
        False,
        ["isolate_leader_with_shard", "reboot_all_nodes", "wipe_disk", "fail_shard_writes", "pause_leader"]
        + ["recover_backup_beside_shards", "roll_back_shard", "roll_back_with_peer_down", "kill_before_reply"]
        + ["overlap_faults", "corrupt_database", "replace_replica", "lose_all_unsynced_writes", "verify_history_files"],
    ),
    "five-replicas": (
        5,
        True,
        ["isolate_shards", "wipe_shards", "overlap_faults", "replace_shards", "fill_disks", "kill_majority"]
        + ["partition_one_way", "wipe_with_peer_down", "kill_agents"]
        + ["disturb_rejoin", "lose_archive", "recover_archive_beside_shards", "verify_history_files"],
    ),
}
# Each edit of the second task's history, with the promise and the message that the checker must report.
PLANTED_VIOLATIONS: list[tuple[Callable[[list[Json]], None], str, str]] = [
    (planted.change_announced_hash, "P1", "version hash of"),
    (planted.lose_announced_version, "P1", "an announced version is missing"),
    (planted.merge_upload_twice, "P2", "merged twice"),
    (planted.list_unsent_upload, "P2", "which no site sent"),
    (planted.lose_acknowledged_upload, "P3", "has the hash None"),
    (planted.lose_upload_bytes, "P3", "rejected as bytes_lost"),
    (planted.serve_stale_view, "P4", "got version 0 after"),
    (planted.publish_without_quorum, "P5", "used only"),
    (planted.publish_worse_policy, "P5", "after the best"),
    (planted.give_candidate_to_other_site, "staging", "is no pilot"),
    (planted.lease_candidate_to_other_site, "staging", "not released to it"),
    (planted.keep_ended_candidate, "P4", "after release"),
    (planted.release_experiment, "experiment", "of an experiment"),
]
PLANTING_JOB_COUNT = 4
# Forked processes share it.
_events: list[Json] = []


def read_task_history(directory: Path) -> Iterable[Json]:
    return merge_histories(sorted(directory.glob("history*.jsonl.gz")))


def check_first_task(directory: Path) -> Verdict:
    return check_history(read_task_history(directory), Checker)


def is_planted_violation_reported(index: int) -> bool:
    plant_violation, promise, expected_message = PLANTED_VIOLATIONS[index]
    plant_violation(_events)
    violations = check_history(_events, StagedTaskChecker).violations
    return any(expected_message in message for message in violations.get(promise, []))


def check_second_task(directory: Path) -> Verdict:
    _events[:] = read_task_history(directory / SECOND_DIRECTORY_NAME)
    verdict = check_history(_events, StagedTaskChecker)
    if not verdict.violations:
        with multiprocessing.get_context("fork").Pool(PLANTING_JOB_COUNT, maxtasksperchild=1) as pool:
            results = pool.map(is_planted_violation_reported, range(len(PLANTED_VIOLATIONS)), chunksize=1)
        verdict.counts["planted violations reported"] = sum(results)
        if missed := [item[0].__name__ for item, result in zip(PLANTED_VIOLATIONS, results, strict=True) if not result]:
            verdict.violations["checker"] = [f"the planted violation {name} was not reported" for name in missed]
    return verdict


def check_campaign(directory: Path) -> Verdict:
    # The histories have millions of objects, and no cycles.
    gc.disable()
    with ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as executor:
        first, second = executor.submit(check_first_task, directory), executor.submit(check_second_task, directory)
    first.result().add_task("second task", second.result())
    return first.result()


def run_and_report(campaign: Campaign) -> Verdict:
    """Only checks the history again if the campaign's directory exists."""
    started, counts = time.monotonic(), None
    if not campaign.directory.exists():
        campaign.directory.mkdir(parents=True)
        counts = asyncio.run(record_campaign(campaign))
    recorded = time.monotonic()
    verdict = check_campaign(campaign.directory)
    verdict.counts.update(counts)
    (campaign.directory / "verdict.json").write_text(json.dumps(vars(verdict), indent=1))
    outcome = f"VIOLATED {json.dumps(verdict.violations, indent=1)}" if verdict.violations else "passed"
    times = f"recorded in {recorded - started:.0f} s, checked in {time.monotonic() - recorded:.0f} s"
    print(f"{campaign.directory.name}, {verdict.faults_by_name.total()} faults, {times}: {outcome}", flush=True)
    return verdict


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.fault_test.scale", description=__doc__)
    parser.add_argument("directory", type=parse_path, help="keeps each campaign's histories, verdict and logs")
    parser.add_argument("--binary", type=parse_path, default="target/release/pessimist")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--campaigns", nargs="+", choices=CAMPAIGNS, default=list(CAMPAIGNS))
    parser.add_argument("--jobs", type=int, default=len(CAMPAIGNS), help="concurrent campaigns")
    parser.add_argument("--sites", type=int, default=1500, help="of the first task; from 1,000 its agents use HTTP/2")
    parser.add_argument(
        "--second-task", type=int, default=500, metavar="SITES", help="of the task with staged releases"
    )
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=SCENARIOS | SHARD_SCENARIOS,
        metavar="FAULT",
        help="instead of each campaign's own",
    )
    parser.add_argument("--fault-count", type=int, help="run only each campaign's first faults; 9 cover every kind")
    parser.add_argument("--check-only", action="store_true", help="check the histories in the directory again")
    return parser.parse_args()


def create_campaign(arguments: argparse.Namespace, name: str) -> Campaign:
    replica_count, has_archive, fault_names = CAMPAIGNS[name]
    return Campaign(
        binary=arguments.binary,
        directory=arguments.directory / f"{name}-{arguments.seed}",
        seed=arguments.seed,
        replica_count=replica_count,
        score_sign=-1 if arguments.seed % 2 else 1,
        site_count=arguments.sites,
        fault_names=(arguments.faults or fault_names)[: arguments.fault_count],
        power_loss_probability=0.5,
        has_archive=has_archive,
        second_task_site_count=arguments.second_task,
        shard_count=SHARD_COUNT,
        recent_round_count=1,
        scenarios=SCENARIOS | SHARD_SCENARIOS,
        workload_classes=(FleetWorkload, StagedWorkload),
    )


def main() -> int:
    arguments = parse_arguments()
    campaigns = [create_campaign(arguments, name) for name in arguments.campaigns]
    for campaign in campaigns:
        if campaign.directory.exists() != arguments.check_only:
            sys.exit(f"error: {campaign.directory} {'is missing' if arguments.check_only else 'exists'}")
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as executor:
        verdicts = list(executor.map(run_and_report, campaigns))
    print_totals(verdicts)
    return int(any(verdict.violations for verdict in verdicts))


if __name__ == "__main__":
    sys.exit(main())
