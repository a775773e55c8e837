"""Scenarios in which the largest minority stays silent until the others have excluded it."""

import asyncio
import signal

from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .relay import list_all_flows
from .scenarios import Scenario, kill_processes, list_names, lose_recent_data, start_processes

SILENCE_SECONDS = 30


async def silence_minority(injector: Injector, state: str) -> tuple[list[Replica], list[Replica]]:
    """Returns the silent replicas and the others. `state` is `dead`, `paused` or `cut off`."""
    await injector.wait_for_repair()
    shuffled = injector.random.sample(injector.replicas, len(injector.replicas))
    silent, others = shuffled[: injector.minority_size], shuffled[injector.minority_size :]
    if state == "cut off":
        injector.deployment.network.block_flows(list_all_flows(list_names(silent), list_names(others)))
    elif state == "paused":
        for replica in silent:
            replica.send_signal(signal.SIGSTOP)
            # The recording clients never fail over, so their timeouts would outlast the quorum's.
            del injector.deployment.addresses[replica.name]
    else:
        kill_processes(silent)
    await asyncio.sleep(SILENCE_SECONDS)
    return silent, others


async def restart_beside_silent_replica(injector: Injector) -> None:
    """One of the others restarts, and then all of them. Rounds must resume each time."""
    state = injector.random.choice(["dead", "paused", "cut off"])
    silent, others = await silence_minority(injector, state)
    await injector.begin_fault(list_names(others))
    for restarted in (others[:1], others):
        kill_processes(restarted)
        start_processes(restarted)
        await expect_new_round_published(injector, f"after a restart of {list_names(restarted)} beside {state} ones")
    injector.deployment.network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)
    start_processes(silent if state == "dead" else [])
    for replica in silent:
        injector.deployment.announce_node(replica.name)
        replica.send_signal(signal.SIGCONT)


async def roll_back_to_ended_exclusion(injector: Injector) -> None:
    """f disks return to an exclusion of the replicas that were readmitted, and that now hold the only recent copies."""
    readmitted, (outdated, *damaged) = await silence_minority(injector, "dead")
    for replica in damaged:
        await replica.take_snapshot()
    start_processes(readmitted)
    async with injector.expect_completion("liveness", "the readmission"):
        await injector.workload.wait_until_ready()
    await injector.wait_for_repair()
    await lose_recent_data(
        injector, readmitted, damaged, is_wipe=False, restarted=[outdated] if injector.random.random() < 0.5 else []
    )


EXCLUSION_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (restart_beside_silent_replica, roll_back_to_ended_exclusion)
}
