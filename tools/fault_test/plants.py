"""Scenarios about what reaches the plants: releases, rollbacks, withdrawals, other tasks and the fleet check."""

import asyncio
import contextlib
import datetime
import itertools
import json
import os
import random
import re
import subprocess
from collections.abc import AsyncIterator

from .evaluators import LIES
from .injector import Injector
from .operations import SHORT_RUN_ROUND_COUNT, expect_new_round_published
from .processes import Process
from .scenarios import Scenario, disturb_replicas, kill_processes, list_names, start_processes, wait_for_round
from .task import FORCE_LIMITS, UNSHARED_OBSERVATION, evaluate_policy

DESCENT_ROUND_COUNT = 25


def read_installed_policy(agent: Process) -> bytes | None:
    with contextlib.suppress(FileNotFoundError):
        return (agent.directory / "data/released/policy.onnx").read_bytes()
    return None


def read_leased_versions(agent: Process) -> list[str]:
    [path] = agent.lease_directory.glob("*-lease.json")
    versions: list[str] = json.loads(path.read_text())["state"]["permitted_versions"]
    return versions


async def expect_release_installed(injector: Injector) -> None:
    """Requires each agent's policy to come from the released version, or to be absent after a withdrawal."""
    release = (await injector.workload.get_status()).get("release")
    for agent in injector.deployment.agents.values():
        async with injector.expect_completion("plant", f"the release {release} on {agent.name}"):
            while True:
                policy = read_installed_policy(agent)
                if (policy and evaluate_policy(policy)["version_hash"]) == (release and release["hash"]):
                    break
                await asyncio.sleep(0.2)


async def record_advice(injector: Injector, agent: Process, generator: random.Random) -> None:
    """Feeds `advise --live` until it is cancelled. Some positions are missing or unfamiliar."""
    arguments = "advise", "--config", "site.toml", "--live", "--json"
    process = await asyncio.create_subprocess_exec(
        agent.binary,
        *arguments,
        cwd=agent.directory,
        env=os.environ | {"PESSIMIST_CLOCK": "feed"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    assert process.stdin and process.stdout
    start = datetime.datetime(2026, 2, 1, tzinfo=datetime.UTC)
    try:
        for step in itertools.count():
            force = generator.uniform(*FORCE_LIMITS)
            position = generator.choice([None, 9.0, *[generator.uniform(-0.5, 0.5)] * 8])
            row = {"timestamp": str(start + datetime.timedelta(seconds=step)), "position": position, "force": force}
            policy, versions = read_installed_policy(agent), read_leased_versions(agent)
            process.stdin.write(json.dumps(row).encode() + b"\n")
            answer = json.loads(await process.stdout.readline())
            # Otherwise either file or either lease can have answered.
            if (policy, versions) == (read_installed_policy(agent), read_leased_versions(agent)):
                output = evaluate_policy(policy, position or 0.0) if policy else None
                is_unleased = output is not None and output["version_hash"] not in versions
                injector.workload.recorder.record_event(
                    "advice",
                    site=agent.name,
                    row=row,
                    answer=answer,
                    installed_hash=output and output["version_hash"],
                    is_unleased=is_unleased,
                    policy=None if position is None or is_unleased else output,
                )
            await asyncio.sleep(0.1)
    finally:
        process.stdin.close()
        await process.wait()


@contextlib.asynccontextmanager
async def run_live_advice(injector: Injector) -> AsyncIterator[None]:
    agents = injector.deployment.agents.values()
    tasks = [asyncio.create_task(record_advice(injector, agent, injector.fork_random())) for agent in agents]
    try:
        yield
    finally:
        for task in tasks:
            injector.require_condition(task.cancel(), "plant", f"`advise --live` ended: {task}")
        await asyncio.wait(tasks)


async def release_new_version(injector: Injector) -> None:
    workload = injector.workload
    async with injector.expect_completion("liveness", "the release of a trained version", 60):
        while True:
            version = (await workload.wait_for_publication())["version"]
            if (await workload.request_release(version=version)).status == 200:
                return


async def withdraw_release(injector: Injector) -> None:
    """Rollbacks and withdrawals reach the agents and a running `advise --live` during overlapping faults."""
    workload, agents = injector.workload, list(injector.deployment.agents.values())
    async with injector.expect_completion("liveness", "rollbacks and withdrawals", 300):
        await workload.set_release_hold(True)
        for _ in range(2):
            await release_new_version(injector)
        await expect_release_installed(injector)
        await workload.set_release_hold(False)
        await injector.begin_fault(list_names(injector.replicas))
        async with run_live_advice(injector):
            for change in ("rollback", "withdrawal", "rollback", "withdrawal"):
                faults, agent = asyncio.create_task(disturb_replicas(injector, 4)), injector.random.choice(agents)
                await workload.request_release(f"/v1/releases/{change}")
                await asyncio.sleep(injector.random.uniform(0, 0.1))
                agent.start_process()
                await faults
                await expect_release_installed(injector)
                await asyncio.sleep(1)
            async with workload.pause_runs():
                await workload.start_run(SHORT_RUN_ROUND_COUNT)
                release = (await workload.wait_for_run_end())["release"]
            injector.require_condition(not release, "plant", f"a run ended the withdrawal with {release}")
            await release_new_version(injector)
            await expect_release_installed(injector)
            await asyncio.sleep(1)
        await workload.set_release_hold(False)


async def change_task(injector: Injector) -> None:
    """A task reads a column that the agents do not share. The next has another discount, and first a single round."""
    workload = injector.workload
    await release_new_version(injector)
    async with injector.expect_completion("liveness", "runs of two other tasks", 120), workload.pause_runs():
        last_run = (await workload.get_status())["state"]["last_run"]
        next_text = re.sub("discount = .*", f"discount = 0.8{last_run}1", workload.task_text)
        await injector.begin_fault(list_names(injector.replicas))
        for task_text, round_count in [(workload.task_text + UNSHARED_OBSERVATION, 4), (next_text, 1)]:
            workload.task_text, faults = task_text, asyncio.create_task(disturb_replicas(injector, 5))
            await workload.start_run(round_count)
            await faults
            await workload.wait_for_run_end()
    await release_new_version(injector)
    await expect_release_installed(injector)


async def lie_in_fleet_check(injector: Injector) -> None:
    """Only a quorum reports, and its largest minority sends false evaluators. The agents count as part of it.

    At first the critics make the policy worse, and the minority reports each loss as a gain.
    """
    workload, agent_count = injector.workload, len(injector.deployment.agents)
    liars = workload.sites[: (workload.quorum_size - 1) // 2 - agent_count]
    absent = workload.sites[workload.quorum_size - agent_count :]
    await injector.begin_fault([site.client.name for site in liars])
    await asyncio.gather(*(site.abort_cycles() for site in absent))
    for site in workload.sites:
        site.direction, site.lie = -1, "reversed" if site in liars else None
    last_round = (await workload.get_status())["state"]["last_round"] + DESCENT_ROUND_COUNT
    await wait_for_round(
        injector, "a refusal of a worse policy", lambda record: record["reason"] in ("below_previous", "below_best")
    )
    await wait_for_round(injector, f"round {last_round}", lambda record: record["round"] >= last_round)
    for site in workload.sites:
        site.direction = 1
    for lie in [*injector.random.sample(LIES, len(LIES)), None]:
        for site in liars:
            site.lie = lie
        for _ in range(2):
            await expect_new_round_published(injector, f"with {lie} evaluators")
    for site in absent:
        site.start_cycles()


async def delay_fleet_minority(injector: Injector) -> None:
    """The agents are dead, and the other sites outside the quorum upload several rounds late."""
    agents, slow = list(injector.deployment.agents.values()), injector.workload.sites[injector.workload.quorum_size :]
    await injector.begin_fault([site.client.name for site in slow])
    kill_processes(agents)
    for site in slow:
        site.is_slow = True
    for _ in range(3):
        await expect_new_round_published(injector, "with a slow minority")
    for site in slow:
        site.is_slow = False
    start_processes(agents)


PLANT_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (withdraw_release, change_task, lie_in_fleet_check, delay_fleet_minority)
}
