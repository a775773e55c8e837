"""Scenarios in which the operator misuses a restore, an override or a copy. The cluster must keep its history."""

import asyncio
import re
import shutil

from .disasters import complete_restore, create_backup, prepare_disaster, resume_operation, start_epoch
from .injector import Injector
from .operations import expect_new_round_published
from .scenarios import Scenario, disturb_replicas, kill_processes, list_names


async def start_epoch_beside_majority(injector: Injector) -> None:
    """Both commands run on a stopped replica, with its own and with an empty disk, while the others work."""
    deployment = injector.deployment
    await prepare_disaster(injector)
    await create_backup(injector)
    replica = (await injector.choose_minority())[0]
    await injector.begin_fault([replica.name])
    for disk in ("its own", "an empty"):
        replica.kill_process()
        if disk == "an empty":
            replica.wipe_disk()
        for command in (["override-quorum"], ["restore", str(deployment.directory / "backup")]):
            try:
                await deployment.run_node_command(replica, *command)
            except RuntimeError:
                continue
            injector.require_condition(False, "restore", f"{command[0]} succeeded on {replica.name} with {disk} disk")
        replica.start_process()
        await expect_new_round_published(injector, f"after refused commands on {replica.name}")


async def restore_on_removed_replica(injector: Injector) -> None:
    """A backup is tested on a former replica, which the others' configurations still list."""
    deployment = injector.deployment
    await prepare_disaster(injector)
    await create_backup(injector)
    replica = (await injector.choose_minority())[0]
    async with injector.expect_completion("liveness", f"the replacement of {replica.name}", 120):
        await deployment.add_node()
        await deployment.remove_node(replica.name, keeps_running=True)
    # The recording clients must not take the test's history for the cluster's.
    del deployment.addresses[replica.name]
    await injector.begin_fault([replica.name])
    replica.kill_process()
    replica.wipe_disk()
    path = replica.directory / "coordinator.toml"
    path.write_text(re.sub(rf'\[\[nodes]]\n(?!name = "{replica.name}")(\w.*\n)*', "", path.read_text()))
    async with injector.expect_completion("restore", "a successful `pessimist restore`"):
        await deployment.run_node_command(replica, "restore", str(deployment.directory / "backup"))
    replica.start_process("--sole-replica")
    await disturb_replicas(injector, 4)
    await expect_new_round_published(injector, f"beside the restored {replica.name}")
    deployment.discard_node(replica.name)


async def restore_on_two_replicas(injector: Injector) -> None:
    await prepare_disaster(injector)
    saved_at = await create_backup(injector)
    first, second = injector.random.sample(injector.replicas, 2)
    command = "restore", str(injector.deployment.directory / "backup")
    await injector.begin_fault(list_names(injector.replicas))
    async with injector.workload.run_lock:
        kill_processes(injector.replicas)
        async with injector.expect_completion("restore", "a successful `pessimist restore`"):
            await injector.deployment.run_node_command(first, *command)
        await start_epoch(injector, second, saved_at, *command)
        await complete_restore(injector)
        await resume_operation(injector)


async def copy_data_directory(injector: Injector) -> None:
    """A replica starts with a copy of another's data directory, before or beside the original."""
    await injector.wait_for_repair()
    original, replica = injector.random.sample(injector.replicas, 2)
    await original.take_snapshot()
    await injector.begin_fault([replica.name])
    restarted = [replica, original][: injector.random.randint(1, 2)]
    kill_processes(restarted)
    replica.wipe_disk()
    await asyncio.to_thread(shutil.copytree, original.snapshot_directory, replica.data_directory)
    for process in restarted:
        process.start_process()
        await injector.hold_fault(1, 2)


MISTAKE_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (
        start_epoch_beside_majority,
        restore_on_removed_replica,
        restore_on_two_replicas,
        copy_data_directory,
    )
}
