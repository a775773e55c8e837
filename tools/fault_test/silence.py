"""Scenarios in which the largest minority is silent."""

import asyncio
import signal

from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .relay import list_all_flows
from .scenarios import Scenario, kill_processes, list_names, lose_recent_data, start_processes

# Both outlast the 10 s of a call between nodes, and the 15 s after which a silent replica's uploads can count as lost.
SILENCE_SECONDS = 30
READMISSION_SECONDS = 20


async def silence_minority(
    injector: Injector, state: str, seconds: float = SILENCE_SECONDS
) -> tuple[list[Replica], list[Replica]]:
    """Returns the silent replicas and the others. `state` is `dead`, `paused` or `cut off`."""
    await injector.wait_for_repair()
    shuffled = injector.random.sample(injector.replicas, len(injector.replicas))
    silent, others = shuffled[: injector.minority_size], shuffled[injector.minority_size :]
    if state == "cut off":
        injector.deployment.network.block_flows(list_all_flows(list_names(silent), list_names(others)))
    elif state == "paused":
        for replica in silent:
            replica.send_signal(signal.SIGSTOP)
    else:
        kill_processes(silent)
    await asyncio.sleep(seconds)
    return silent, others


async def restart_beside_silent_replica(injector: Injector) -> None:
    """One of the others restarts, and then all of them. Rounds must resume each time, given an archive."""
    state = injector.random.choice(["dead", "paused", "cut off"])
    silent, others = await silence_minority(injector, state)
    await injector.begin_fault(list_names(others))
    for restarted in (others[:1], others):
        kill_processes(restarted)
        start_processes(restarted)
        await expect_new_round_published(injector, f"after a restart of {list_names(restarted)} beside {state} ones")
    end_silence(injector, silent, state)


def end_silence(injector: Injector, silent: list[Replica], state: str) -> None:
    injector.deployment.network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)
    start_processes(silent if state == "dead" else [])
    for replica in silent:
        replica.send_signal(signal.SIGCONT)


async def roll_back_to_ended_silence(injector: Injector) -> None:
    """f disks return to a silence of the replicas that have returned, and that now hold the only recent copies."""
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


async def crash_beside_silent_replica(injector: Injector) -> None:
    """One of the other processes crashes, and then all of them. Rounds must resume each time."""
    state = injector.random.choice(["dead", "paused", "cut off"])
    silent, others = await silence_minority(injector, state, seconds=0)
    await injector.begin_fault(list_names(others))
    for crashed in (others[:1], others):
        for replica in crashed:
            replica.crash_process()
        start_processes(crashed)
        await expect_new_round_published(injector, f"after a crash of {list_names(crashed)} beside {state} ones")
    end_silence(injector, silent, state)


async def kill_after_readmission(injector: Injector) -> None:
    """A silent minority returns. Once it is ready, another one dies."""
    state = injector.random.choice(["dead", "paused", "cut off"])
    silent, others = await silence_minority(injector, state, READMISSION_SECONDS + injector.random.uniform(-0.5, 1))
    end_silence(injector, silent, state)
    async with injector.expect_completion("liveness", "the readmission"):
        await injector.workload.wait_until_ready()
    killed = others[: injector.minority_size]
    injector.workload.recorder.record_event(
        "fault", name=injector.fault_name, phase="collecting", targets=list_names(killed)
    )
    kill_processes(killed)
    await expect_new_round_published(injector, f"with the ready replicas {list_names(silent)}")
    start_processes(killed)


SILENCE_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (crash_beside_silent_replica, kill_after_readmission)
}
REBOOT_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (restart_beside_silent_replica, roll_back_to_ended_silence)
}
