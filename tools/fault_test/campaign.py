"""One campaign: a cluster, its load, a seeded sequence of faults, and the final audit."""

import asyncio
import contextlib
import random
import signal
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from .archive import ARCHIVE_SCENARIOS
from .checker import Verdict, check_history
from .clocks import CLOCK_SCENARIOS
from .deployment import Deployment, enrol_sites
from .disasters import DISASTER_SCENARIOS, restore_after_withdrawal
from .duplicates import DUPLICATE_SCENARIOS
from .health import HEALTH_SCENARIOS
from .history import Recorder, read_history
from .impaired_leader import IMPAIRMENT_SCENARIOS
from .injector import Injector, UnmetExpectation
from .membership import MEMBERSHIP_SCENARIOS, revoke_operator_key
from .mistakes import MISTAKE_SCENARIOS
from .operations import OPERATION_SCENARIOS, count_upload_copies
from .overload import OVERLOAD_SCENARIOS
from .plants import PLANT_SCENARIOS, expect_release_installed
from .processes import run_command
from .runtime_record import RECORD_SCENARIOS
from .scenarios import RECOVERY_SCENARIOS, Scenario, find_missing_requirement
from .second_task import (
    SECOND_DIRECTORY_NAME,
    SECOND_TASK_NAME,
    create_second_task,
    create_second_workload,
    get_control_directory,
)
from .silence import REBOOT_SCENARIOS, SILENCE_SCENARIOS
from .task import read_scores
from .workload import Workload, list_site_names
from .write_errors import WRITE_ERROR_SCENARIOS

AGENT_NAMES = ["agent-0", "agent-1"]
HISTORY_NAME = "history.jsonl.gz"
# New faults go into a new group at the end, so that a seed keeps the faults before them.
SCENARIO_GROUPS: list[dict[str, Scenario]] = [
    RECOVERY_SCENARIOS,
    OPERATION_SCENARIOS,
    MEMBERSHIP_SCENARIOS | DISASTER_SCENARIOS | {"count_upload_copies": count_upload_copies},
    HEALTH_SCENARIOS | CLOCK_SCENARIOS | REBOOT_SCENARIOS | PLANT_SCENARIOS,
    {scenario.__name__: scenario for scenario in (restore_after_withdrawal, revoke_operator_key)},
    SILENCE_SCENARIOS,
    RECORD_SCENARIOS,
    DUPLICATE_SCENARIOS,
    IMPAIRMENT_SCENARIOS,
    MISTAKE_SCENARIOS,
    WRITE_ERROR_SCENARIOS,
    ARCHIVE_SCENARIOS,
    OVERLOAD_SCENARIOS,
]
SCENARIOS = {name: scenario for group in SCENARIO_GROUPS for name, scenario in group.items()}
ARCHIVE_FAULT_NAMES = {*ARCHIVE_SCENARIOS, "restart_beside_silent_replica"}
# The scenarios whose expectations hold beside a second task's load.
SECOND_TASK_FAULT_NAMES = {
    *RECOVERY_SCENARIOS,
    *ARCHIVE_SCENARIOS,
    "withdraw_release",
    "release_versions",
    "change_task",
}
COMMAND_FAULT_NAMES = {
    "cross_gate_boundary",
    "hang_reference_command",
    "break_reference_command",
    "recover_with_lost_model",
}


@dataclass
class Campaign:
    binary: Path
    directory: Path
    seed: int
    replica_count: int
    score_sign: int
    site_count: int
    fault_names: list[str]
    critic_width: int = 8
    certificate_lifetime_seconds: int | None = None
    has_fleet_check: bool = False
    # The other kills are crashes of a process, which keep its runtime record.
    power_loss_probability: float = 1.0
    has_archive: bool = False
    # Without sites there is no second task.
    second_task_site_count: int = 0
    shard_count: int = 0
    # The upload records of older rounds move to history files.
    recent_round_count: int | None = None
    scenarios: dict[str, Scenario] = field(default_factory=lambda: SCENARIOS)
    # Of the first and the second task.
    workload_classes: tuple[type[Workload], type[Workload]] = (Workload, Workload)


def draw_faults(seed: int, names: list[str], fault_count: int) -> list[str]:
    """Returns shuffled passes over `names`, so that each fault occurs equally often. Groups stay in order."""
    generator, faults = random.Random(seed), list[str]()
    while len(faults) < fault_count:
        for scenarios in SCENARIO_GROUPS:
            group = [name for name in names if name in scenarios]
            faults += generator.sample(group, len(group))
    return faults[:fault_count]


def run_campaign(campaign: Campaign) -> Verdict:
    campaign.directory.mkdir(parents=True)
    counts = asyncio.run(record_campaign(campaign))
    verdict = check_history(read_history(campaign.directory / HISTORY_NAME))
    verdict.counts += counts
    if campaign.second_task_site_count:
        second = check_history(read_history(campaign.directory / SECOND_DIRECTORY_NAME / HISTORY_NAME))
        verdict.add_task("second task", second)
    return verdict


async def record_campaign(campaign: Campaign) -> Counter[str]:
    """Returns the counts of client-side faults and of skipped faults."""
    counts: Counter[str] = Counter()
    async with contextlib.AsyncExitStack() as stack:
        recorder = stack.enter_context(contextlib.closing(Recorder(campaign.directory / HISTORY_NAME)))
        deployment = Deployment(campaign.binary, campaign.directory, recorder, campaign.certificate_lifetime_seconds)
        stack.callback(deployment.stop_processes)
        deployment.power_loss_probability = campaign.power_loss_probability
        deployment.power_loss_seed = campaign.seed
        deployment.has_archive = campaign.has_archive
        deployment.recent_round_count = campaign.recent_round_count
        await deployment.start_cluster(campaign.replica_count, campaign.score_sign, campaign.has_fleet_check)
        workload_class = campaign.workload_classes[0]
        workload = workload_class(campaign.directory, deployment.addresses, recorder, campaign.site_count, AGENT_NAMES)
        workload.site_addresses = deployment.site_addresses
        stack.push_async_callback(workload.close_clients)
        await asyncio.wait_for(workload.wait_until_ready(), 60)
        for _ in range(campaign.shard_count):
            await deployment.add_shard()
        site_names = list_site_names(campaign.site_count - len(AGENT_NAMES))
        await enrol_sites(campaign.binary, campaign.directory, site_names + AGENT_NAMES)
        workload.foreign_task = SECOND_TASK_NAME if campaign.second_task_site_count else None
        workload.start_sites(campaign.seed, campaign.score_sign, list(deployment.replicas))
        if lifetime_seconds := campaign.certificate_lifetime_seconds:
            stack.callback(asyncio.create_task(workload.renew_certificates(lifetime_seconds)).cancel)
        for name in AGENT_NAMES:
            deployment.start_agent(name)
        injector = Injector(deployment, workload, campaign.seed)
        stack.callback(asyncio.create_task(injector.supervise_processes()).cancel)
        workload.learner_settings["critic_widths"] = [campaign.critic_width] * 2
        if campaign.second_task_site_count:
            injector.workloads.append(await start_second_task(campaign, injector, stack))
        runs: list[asyncio.Task[None]] = []
        with contextlib.suppress(UnmetExpectation):
            injector.fault_name = "start"
            for each in injector.workloads:
                async with injector.expect_completion("liveness", "the preparation of the runs", 120):
                    await each.prepare_runs()
                runs.append(asyncio.create_task(each.repeat_runs()))
            await inject_faults(injector, campaign, counts)
        for run in runs:
            run.cancel()
        counts.update({f"client fault {name}": count for name, count in (await workload.stop_sites()).items()})
        await asyncio.gather(*(each.stop_sites() for each in injector.workloads[1:]))
        with contextlib.suppress(UnmetExpectation):
            await audit_cluster(injector)
    return counts


async def start_second_task(campaign: Campaign, injector: Injector, stack: contextlib.AsyncExitStack) -> Workload:
    directory, site_count = campaign.directory / SECOND_DIRECTORY_NAME, campaign.second_task_site_count
    directory.mkdir()
    recorder = stack.enter_context(contextlib.closing(Recorder(directory / HISTORY_NAME)))
    injector.workload.recorder.further_recorders.append(recorder)
    stack.callback(injector.workload.recorder.further_recorders.clear)
    # With the opposite sign, a score from the other task's check cannot pass for this one's.
    workload = create_second_workload(
        injector.deployment, recorder, site_count, -campaign.score_sign, campaign.workload_classes[1]
    )
    stack.push_async_callback(workload.close_clients)
    # A recovery refuses the start of any run.
    workload.run_lock = injector.workload.run_lock
    await create_second_task(injector.deployment, site_count)
    workload.start_sites(campaign.seed, -campaign.score_sign)
    return workload


async def inject_faults(injector: Injector, campaign: Campaign, counts: Counter[str]) -> None:
    await injector.wait_for_repair()
    for index, name in enumerate(campaign.fault_names):
        if requirement := find_missing_requirement(name, injector):
            counts[f"skipped {name}, which needs {requirement}"] += 1
            continue
        # Each fault has its own generator, since the number of draws in a scenario depends on timing.
        injector.fault_name, injector.random = name, random.Random(f"{campaign.seed}/{index}")
        await campaign.scenarios[name](injector)
        await injector.confirm_recovery()
    await injector.wait_for_repair()


async def audit_cluster(injector: Injector) -> None:
    deployment, workload = injector.deployment, injector.workload
    injector.fault_name = "audit"
    # A scenario that ended with an unmet expectation may have left its partition or pause in force.
    for replica in [*injector.replicas, *deployment.shards.values()]:
        replica.send_signal(signal.SIGCONT)
    deployment.network.heal_partition(drops_held_bytes=True)
    deployment.network.set_delay(0)
    for name in list(deployment.excluded_nodes):
        deployment.discard_node(name)
    async with injector.expect_completion("liveness", "the end of the last run"):
        # The cancelled request of `repeat_runs` can still start a run.
        await asyncio.sleep(1)
        await asyncio.gather(*(each.cancel_run() for each in injector.workloads))
    async with injector.expect_completion("P1", "every version from every replica", 300):
        await workload.record_audit(read_scores(deployment.control_directory))
        for further in injector.workloads[1:]:
            await further.record_audit(read_scores(get_control_directory(deployment)))
    async with injector.expect_completion("P1", "a successful `pessimist audit` by the operator and the agents", 120):
        await deployment.run_operator_command("audit")
        for agent in deployment.agents.values():
            await run_command(deployment.binary, agent.directory, "audit", "--config", "site.toml")
    # After a restore that lost every release, the plants keep the policy that they have.
    if (await workload.operator.call_cluster("GET", "/v1/releases")).body:
        await expect_release_installed(injector)
