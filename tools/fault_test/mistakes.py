"""Scenarios in which the operator misuses a recovery or a copy. The cluster must keep its history."""

import asyncio
import shutil

from .disasters import complete_restore, create_backup, prepare_disaster, resume_operation, start_epoch
from .injector import Injector
from .operations import expect_new_round_published
from .scenarios import Scenario, disturb_replicas, kill_processes, list_names


async def start_epoch_beside_majority(injector: Injector) -> None:
    """`recover` is given a stopped replica's disk, and then a backup, while the others work."""
    deployment = injector.deployment
    await prepare_disaster(injector)
    await create_backup(injector)
    replica = (await injector.choose_minority())[0]
    await injector.begin_fault([replica.name])
    for source in (replica.data_directory, deployment.directory / "backup"):
        replica.kill_process()
        try:
            await deployment.recover_cluster(source)
        except RuntimeError:
            replica.start_process()
            await expect_new_round_published(injector, f"after a refused recovery from {source}")
        else:
            injector.require_condition(False, "restore", f"a recovery from {source} succeeded")


async def verify_backup_beside_cluster(injector: Injector) -> None:
    await prepare_disaster(injector)
    await create_backup(injector)
    await injector.begin_fault([])
    faults = asyncio.create_task(disturb_replicas(injector, 4))
    async with injector.expect_completion("restore", "a successful `pessimist recover --verify`"):
        await injector.deployment.run_operator_command("recover", "backup", "--verify")
    await faults
    await expect_new_round_published(injector, "after the verification of a backup")


async def recover_twice(injector: Injector) -> None:
    """One replica has the files of both recoveries."""
    await prepare_disaster(injector)
    saved_at, source = await create_backup(injector), injector.deployment.directory / "backup"
    await injector.begin_fault(list_names(injector.replicas))
    async with injector.workload.run_lock:
        kill_processes(injector.replicas)
        async with injector.expect_completion("restore", "a successful `pessimist recover`"):
            await injector.deployment.recover_cluster(source)
        injector.deployment.install_epoch(injector.random.choice(injector.replicas))
        await start_epoch(injector, source, saved_at)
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
        verify_backup_beside_cluster,
        recover_twice,
        copy_data_directory,
    )
}
