"""Faults of the shards, which hold the pending uploads, and of all nodes at once."""

import asyncio
import json
import signal
import time

from .api import Client
from .archive import recover_from_archive
from .disasters import restore_backup
from .injector import Injector
from .processes import Replica
from .relay import list_all_flows
from .scenarios import Scenario, flip_bits, kill_processes, list_names, start_processes


def list_shards(injector: Injector) -> list[Replica]:
    return list(injector.deployment.shards.values())


def list_nodes(injector: Injector) -> list[Replica]:
    return injector.replicas + list_shards(injector)


async def wait_for_shards(injector: Injector) -> None:
    operator = injector.workload.operator
    client = Client(
        operator.name, operator.tls_context, injector.deployment.shard_addresses, injector.workload.recorder
    )
    try:
        async with injector.expect_completion("liveness", "every shard ready"):
            for name in client.addresses:
                while (await client.call_node(name, "GET", "/v1/ready")).status != 204:
                    await asyncio.sleep(0.1)
    finally:
        await client.close_session()


async def add_shards(injector: Injector, shard_count: int) -> None:
    async with injector.expect_completion("liveness", f"the addition of {shard_count} shards", 60):
        for _ in range(shard_count):
            await injector.deployment.add_shard()


async def begin_shard_fault(injector: Injector) -> list[Replica]:
    """Returns f shards, while they hold pending uploads of the first task."""
    shards = injector.random.sample(list_shards(injector), injector.minority_size)
    await wait_for_pending_uploads(injector, list_names(shards))
    return shards


async def wait_for_pending_uploads(injector: Injector, targets: list[str]) -> None:
    """Records the fault once the open round has acknowledged a random share of its quorum."""
    upload_count = injector.random.uniform(0.2, 0.9) * injector.workload.quorum_size
    async with injector.expect_completion("liveness", f"a round with {upload_count:.0f} pending uploads"):
        status = await injector.workload.wait_for_status(
            lambda status: status["state"]["active_round"] and status["round"]["reported_count"] >= upload_count
        )
    phase = "collecting" if status["round"]["status"] == "open" else "sealed"
    injector.workload.recorder.record_event("fault", name=injector.fault_name, phase=phase, targets=targets)


async def expect_publications(injector: Injector, condition: str) -> None:
    async with injector.expect_completion("liveness", f"a publication of each task {condition}", 60):
        await asyncio.gather(*(workload.wait_for_publication() for workload in injector.workloads))


async def kill_shards_and_leader(injector: Injector) -> None:
    leader = await injector.find_leader()
    shards = await begin_shard_fault(injector)
    kill_processes([*shards, leader])
    leader.start_process()
    await expect_publications(injector, f"without {list_names(shards)}")
    start_processes(shards)
    await wait_for_shards(injector)


async def pause_shards(injector: Injector) -> None:
    shards = await begin_shard_fault(injector)
    for shard in shards:
        shard.send_signal(signal.SIGSTOP)
    for _ in range(2):
        await expect_publications(injector, "beside paused shards")
    for shard in shards:
        shard.send_signal(signal.SIGCONT)
    await wait_for_shards(injector)


async def isolate_shards(injector: Injector) -> None:
    """The recording sites still reach them."""
    names = list_names(await begin_shard_fault(injector))
    others = [name for name in list_names(list_nodes(injector)) if name not in names]
    injector.deployment.network.block_flows(list_all_flows(names, others))
    for _ in range(2):
        await expect_publications(injector, "beside isolated shards")
    injector.deployment.network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)
    await wait_for_shards(injector)


async def isolate_leader_with_shard(injector: Injector) -> None:
    """The deposed leader can still answer that shard's read barriers, and store its copies."""
    names = [(await injector.find_leader()).name, injector.random.choice(list_shards(injector)).name]
    await wait_for_pending_uploads(injector, names)
    others = [name for name in list_names(list_nodes(injector)) if name not in names]
    injector.deployment.network.block_flows(list_all_flows(names, others))
    await injector.hold_fault(8, 12)
    injector.deployment.network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)
    await wait_for_shards(injector)


async def roll_back_shard(injector: Injector) -> None:
    shard = injector.random.choice(list_shards(injector))
    await shard.take_snapshot()
    await expect_publications(injector, "after the snapshot")
    await wait_for_pending_uploads(injector, [shard.name])
    shard.kill_process()
    await shard.roll_back_disk()
    shard.start_process()
    await wait_for_shards(injector)


async def wipe_shards(injector: Injector) -> None:
    shards = await begin_shard_fault(injector)
    kill_processes(shards)
    for shard in shards:
        shard.wipe_disk()
    start_processes(shards)
    await wait_for_shards(injector)


async def corrupt_shards(injector: Injector) -> None:
    """Damages their files of uploads, and kills the leader, whose successor needs some of those again."""
    leader = await injector.find_leader()
    shards = await begin_shard_fault(injector)
    kill_processes([*shards, leader])
    for shard in shards:
        for path in shard.data_directory.glob("blobs/uploads/*/*"):
            flip_bits(injector, path, 3)
    start_processes([*shards, leader])
    await wait_for_shards(injector)


async def replace_shards(injector: Injector) -> None:
    """Removes all shards in turn, and destroys each as soon as its removal is acknowledged."""
    names = list(injector.deployment.shards)
    await wait_for_pending_uploads(injector, names)
    for name in names:
        async with injector.expect_completion("liveness", f"the removal of {name}", 60):
            await injector.deployment.remove_shard(name)
    await add_shards(injector, len(names))
    await wait_for_shards(injector)


async def fail_shard_writes(injector: Injector) -> None:
    """Their fsync fails, or their disks are full. They then lose all that they have written since."""
    shards = await begin_shard_fault(injector)
    for shard in shards:
        if shard.has_own_disk and injector.random.random() < 0.5:
            shard.fill_disk(0)
        else:
            shard.fsync_failure_path.touch()
        await shard.take_snapshot()
    await expect_publications(injector, "beside shards that cannot write")
    kill_processes(shards)
    for shard in shards:
        shard.free_disk()
        shard.fsync_failure_path.unlink(missing_ok=True)
        await shard.roll_back_disk()
    start_processes(shards)
    await wait_for_shards(injector)


async def reboot_all_nodes(injector: Injector) -> None:
    nodes = list_nodes(injector)
    await wait_for_pending_uploads(injector, list_names(nodes))
    kill_processes(nodes)
    for node in injector.random.sample(nodes, len(nodes)):
        node.lose_power()
        await injector.hold_fault(0, 0.5)
        node.start_process()
    await wait_for_shards(injector)


async def lose_all_unsynced_writes(injector: Injector) -> None:
    """fsync fails on every node, which then loses all writes since. None of them may have been acknowledged."""
    await injector.wait_for_repair()
    nodes = list_nodes(injector)
    await wait_for_pending_uploads(injector, list_names(nodes))
    for node in nodes:
        node.fsync_failure_path.touch()
        node.send_signal(signal.SIGSTOP)
    await asyncio.gather(*(node.take_snapshot() for node in nodes))
    await injector.hold_fault(3, 5)
    kill_processes(nodes)
    for node in nodes:
        await node.roll_back_disk()
        node.fsync_failure_path.unlink()
    start_processes(nodes)
    await wait_for_shards(injector)


async def recover_beside_shards(injector: Injector, recover_cluster: Scenario) -> None:
    """The lost cluster's shards keep running, and the sites keep calling them. The operator then adds new ones."""
    deployment, started = injector.deployment, time.monotonic()
    names = list(deployment.shards)
    await recover_cluster(injector)
    changes = {f"/v1/nodes/{name}": None for name in names}
    injector.workload.recorder.record_event("command", changes=changes, started=started, is_acknowledged=True)
    await expect_publications(injector, "beside the lost cluster's shards")
    for name in names:
        deployment.discard_shard(name)
    await add_shards(injector, len(names))


async def recover_archive_beside_shards(injector: Injector) -> None:
    await recover_beside_shards(injector, recover_from_archive)


async def recover_backup_beside_shards(injector: Injector) -> None:
    """A task skips version numbers if no site has its latest model. `restore_backup` notes that for the first."""
    await recover_beside_shards(injector, restore_backup)
    for workload in injector.workloads[1:]:
        epoch = (await workload.get_status())["state"]["epoch"]
        if any((item["kind"], item["epoch"]) == ("restored", epoch) for item in await workload.list_manifests()):
            workload.recorder.record_event("force")


async def verify_history_files(injector: Injector) -> None:
    """Requires that rounds have moved to history files, and that a backup with them passes its drill."""
    deployment = injector.deployment
    await injector.begin_fault([])
    async with injector.expect_completion("restore", "a backup that `pessimist recover --verify` accepts", 90):
        summary = await deployment.run_node_command(injector.replicas[0], "backup", "verified-backup", "--json")
        await deployment.run_operator_command("recover", "verified-backup", "--verify")
    injector.require_condition(json.loads(summary).get("history_file_count"), "coverage", "no round was moved")


SHARD_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (
        *(kill_shards_and_leader, pause_shards, isolate_shards, isolate_leader_with_shard),
        *(roll_back_shard, wipe_shards, corrupt_shards, replace_shards, fail_shard_writes, verify_history_files),
        *(reboot_all_nodes, lose_all_unsynced_writes, recover_archive_beside_shards, recover_backup_beside_shards),
    )
}
