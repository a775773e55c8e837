"""Scenarios for the record with which a restarted process proves its disk current."""

import asyncio
import itertools
import shutil

from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .relay import list_all_flows
from .scenarios import Scenario, kill_processes, list_names, lose_recent_data, start_processes, wait_for_merged_uploads
from .silence import end_silence, silence_minority


async def crash_after_log_syncs(injector: Injector, replica: Replica, sync_count: int) -> None:
    """The process dies in its `sync_count`th next fsync of the log, once the data is durable."""
    replica.is_supervised = False
    (replica.directory / "crash-countdown").write_bytes(bytes(sync_count))
    async with injector.expect_completion("liveness", f"{sync_count} fsyncs of the log of {replica.name}"):
        while not replica.has_exited():
            await asyncio.sleep(0.02)
    replica.crash_process()
    replica.is_supervised = True


def save_stopped_disk(replica: Replica) -> None:
    shutil.rmtree(replica.snapshot_directory, ignore_errors=True)
    shutil.copytree(replica.data_directory, replica.snapshot_directory)


async def crash_before_record_update(injector: Injector) -> None:
    """A disk that is one transaction ahead of its record is current. Its copy is not, after further writes."""
    silent, (survivor, *crashed) = await silence_minority(injector, "dead", seconds=0)
    # A transaction has up to two fsyncs.
    for sync_count in injector.random.sample([1, 2], 2):
        for replica in crashed:
            await crash_after_log_syncs(injector, replica, sync_count)
            await asyncio.to_thread(save_stopped_disk, replica)
            replica.start_process()
            await expect_new_round_published(injector, f"after a crash of {replica.name} in a commit")
    end_silence(injector, silent, "dead")
    async with injector.expect_completion("liveness", "every replica ready"):
        await injector.workload.wait_until_ready()
    await injector.wait_for_repair()
    await lose_recent_data(injector, [survivor], crashed, is_wipe=False, restarted=[])


async def restore_sole_replica(injector: Injector) -> None:
    """The only replica is copied, and the cluster grows to three. The copy then starts, cut off from the others.

    It does so with the old and the current configuration, in the same boot and after a power loss. The campaign must
    start with one replica.
    """
    deployment, [replica] = injector.deployment, injector.replicas
    agents, config_path = list(deployment.agents.values()), replica.directory / "coordinator.toml"
    await injector.begin_fault([replica.name])
    replica.crash_process()
    kill_processes(agents)
    await asyncio.to_thread(save_stopped_disk, replica)
    old_config = config_path.read_text()
    old_credentials = shutil.copytree(replica.directory / "credentials", replica.directory / "old-credentials")
    replica.start_process()
    async with injector.expect_completion("liveness", "the growth to three replicas", 60):
        for _ in range(2):
            await deployment.add_node()
    deployment.update_node_lists()
    configs = [old_config, config_path.read_text()]
    for config, stop_replica in itertools.product(configs, [replica.crash_process, replica.lose_power]):
        async with injector.expect_completion("liveness", "every replica ready"):
            await injector.workload.wait_until_ready()
        await injector.wait_for_repair()
        deployment.network.block_flows(list_all_flows([replica.name], list_names(injector.list_others([replica]))))
        stop_replica()
        await replica.roll_back_disk()
        config_path.write_text(config)
        shutil.copytree(old_credentials, replica.directory / "credentials", dirs_exist_ok=True)
        replica.start_process("--bootstrap")
        start_processes(agents)
        # The copy has several election timeouts in which to elect itself.
        await injector.hold_fault(4, 6)
        await expect_new_round_published(injector, "beside the copy")
        deployment.network.heal_partition(drops_held_bytes=True)
    await wait_for_merged_uploads(injector, list_names(agents))


RECORD_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (crash_before_record_update, restore_sole_replica)
}
