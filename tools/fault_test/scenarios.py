"""The faults. Each scenario injects one fault under load and returns when it has healed it."""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from tools.harness.faketime import FAKETIME_LIBRARY

from .history import Json
from .injector import Injector
from .processes import Process, Replica
from .relay import Flow, list_all_flows, list_flows
from .task import set_score_override

Scenario = Callable[[Injector], Awaitable[None]]

# A replica keeps fewer recently used models than this in memory.
MODEL_CACHE_BOUND = 8
CLOCK_FAULT_NAMES = ("skew_clocks", "start_scheduled_run", "set_clocks_ahead", "set_clocks_behind")


def list_names(processes: Sequence[Process]) -> list[str]:
    return [process.name for process in processes]


def kill_processes(processes: Sequence[Process]) -> None:
    for process in processes:
        process.send_signal(signal.SIGKILL)
    for process in processes:
        process.kill_process()


def start_processes(processes: Sequence[Process]) -> None:
    for process in processes:
        process.start_process()


async def restart_replicas(injector: Injector, targets: list[Replica]) -> None:
    await injector.begin_fault(list_names(targets))
    kill_processes(targets)
    for replica in injector.random.sample(targets, len(targets)):
        await injector.hold_fault(0, 3 / len(targets))
        replica.start_process()


async def kill_leader(injector: Injector) -> None:
    await restart_replicas(injector, await injector.choose_minority(includes_leader=True))


async def kill_follower(injector: Injector) -> None:
    await restart_replicas(injector, await injector.choose_minority(includes_leader=False))


async def kill_majority(injector: Injector) -> None:
    await restart_replicas(injector, injector.random.sample(injector.replicas, injector.minority_size + 1))


async def kill_all(injector: Injector) -> None:
    await restart_replicas(injector, injector.replicas)


async def kill_during_recovery(injector: Injector) -> None:
    targets = await injector.choose_minority()
    await restart_replicas(injector, targets)
    for _ in range(3):
        await injector.hold_fault(0, 0.6)
        restarted = [injector.random.choice(injector.replicas)]
        kill_processes(restarted)
        start_processes(restarted)


async def kill_before_reply(injector: Injector) -> None:
    """The leader commits the entries that the followers forward, but dies before its replies arrive."""
    leader = await injector.find_leader()
    await injector.begin_fault([leader.name])
    injector.deployment.network.block_flows(list_flows(injector.deployment.replicas, [leader.name], "reply"))
    await injector.hold_fault(0.05, 0.5)
    leader.kill_process()
    injector.deployment.network.heal_partition(drops_held_bytes=True)
    await injector.hold_fault()
    leader.start_process()


async def pause_leader(injector: Injector) -> None:
    targets = await injector.choose_minority(includes_leader=True)
    await injector.begin_fault(list_names(targets))
    for replica in targets:
        replica.send_signal(signal.SIGSTOP)
    await injector.hold_fault(2, 7)
    for replica in targets:
        replica.send_signal(signal.SIGCONT)


async def partition_network(injector: Injector, select_flows: Callable[[list[str], list[str]], list[Flow]]) -> None:
    targets = await injector.choose_minority()
    await injector.begin_fault(list_names(targets))
    injector.deployment.network.block_flows(
        select_flows(list_names(targets), list_names(injector.list_others(targets)))
    )
    await injector.hold_fault(1, 7)
    injector.deployment.network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)


async def partition_symmetric(injector: Injector) -> None:
    await partition_network(injector, list_all_flows)


async def partition_one_way(injector: Injector) -> None:
    """Loses the requests or the replies of the connections that one side opens. The other side's still work."""
    direction, step = injector.random.choice(["request", "reply"]), injector.random.choice([1, -1])
    await partition_network(injector, lambda *sides: list_flows(sides[::step][0], sides[::step][1], direction))


async def partition_one_link(injector: Injector) -> None:
    await partition_network(injector, lambda targets, others: list_all_flows(targets[:1], others[:1]))


async def damage_disks(injector: Injector, targets: list[Replica], is_wipe: bool) -> None:
    for replica in targets:
        if is_wipe:
            replica.wipe_disk()
        else:
            await replica.roll_back_disk()


async def restart_with_lost_data(injector: Injector, is_wipe: bool) -> None:
    targets = await injector.choose_minority()
    for replica in targets:
        # An existing snapshot can be older than the log's compaction, and than the replica's current ID.
        if not is_wipe and (injector.random.random() < 0.5 or not replica.snapshot_directory.exists()):
            await replica.take_snapshot()
    await injector.wait_for_repair()
    await injector.begin_fault(list_names(targets))
    kill_processes(targets)
    await damage_disks(injector, targets, is_wipe)
    await injector.hold_fault(0, 1.5)
    start_processes(targets)


async def wipe_disk(injector: Injector) -> None:
    await restart_with_lost_data(injector, is_wipe=True)


async def roll_back_disk(injector: Injector) -> None:
    await restart_with_lost_data(injector, is_wipe=False)


async def disturb_replicas(injector: Injector, step_count: int) -> None:
    """Overlaps kills, pauses and partitions of any replicas and shards, with no recovery between them."""
    network, generator = injector.deployment.network, injector.random
    nodes = [*injector.replicas, *injector.deployment.shards.values()]
    for _ in range(step_count):
        await injector.hold_fault(0, generator.choice([0.1, 0.5, 2.5]))
        replica, peer = generator.sample(nodes, 2)
        match generator.choice(["restart", "restart", "pause", "resume", "isolate", "block", "heal"]):
            case "restart":
                replica.kill_process()
                replica.start_process()
            case "pause":
                replica.send_signal(signal.SIGSTOP)
            case "resume":
                for paused in nodes:
                    paused.send_signal(signal.SIGCONT)
            case "isolate":
                network.block_flows(list_all_flows([replica.name], [node.name for node in nodes if node != replica]))
            case "block":
                network.block_flows([(replica.name, peer.name, generator.choice(["request", "reply"]))])
            case "heal":
                network.heal_partition(drops_held_bytes=generator.random() < 0.5)
    for replica in nodes:
        replica.send_signal(signal.SIGCONT)
    network.heal_partition(drops_held_bytes=generator.random() < 0.5)


async def overlap_faults(injector: Injector) -> None:
    await injector.begin_fault(list_names(injector.replicas))
    await disturb_replicas(injector, 12)


async def disturb_rejoin(injector: Injector) -> None:
    await restart_with_lost_data(injector, is_wipe=injector.random.random() < 0.5)
    await disturb_replicas(injector, 8)


async def lose_last_running_copy(injector: Injector, is_wipe: bool) -> None:
    """Only f+1 replicas get a version and uploads. Then f of them lose that data, while the last one is down."""
    await injector.wait_for_repair()
    shuffled = injector.random.sample(injector.replicas, len(injector.replicas))
    for replica in shuffled[1::2]:
        await replica.take_snapshot()
    await lose_recent_data(injector, shuffled[:1], shuffled[1::2], is_wipe, restarted=[])


async def lose_recent_data(
    injector: Injector, survivors: list[Replica], damaged: list[Replica], is_wipe: bool, restarted: list[Replica]
) -> None:
    """Only `survivors` and `damaged` get new data. The latter lose it, and start with `restarted` before the former."""
    holders = [*survivors, *damaged]
    outdated = injector.list_others(holders)
    injector.deployment.network.block_flows(list_all_flows(list_names(outdated), list_names(holders)))
    async with injector.expect_completion("liveness", "a publication and a pending upload with a minority cut off", 60):
        await injector.workload.wait_for_publication()
        await injector.workload.wait_for_status(
            lambda status: status["state"].get("active_round") and status["round"]["reported_count"] > 0
        )
    injector.workload.recorder.record_event(
        "fault", name=injector.fault_name, phase="collecting", targets=list_names(holders)
    )
    kill_processes(holders)
    await damage_disks(injector, damaged, is_wipe)
    injector.deployment.network.heal_partition(drops_held_bytes=True)
    start_processes([*damaged, *restarted])
    # The running replicas are a majority without the data, and have several election timeouts to misuse that.
    await injector.hold_fault(4, 6)
    start_processes(survivors)


async def roll_back_with_peer_down(injector: Injector) -> None:
    await lose_last_running_copy(injector, is_wipe=False)


async def wipe_with_peer_down(injector: Injector) -> None:
    await lose_last_running_copy(injector, is_wipe=True)


def flip_bits(injector: Injector, path: Path, bit_count: int) -> None:
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        size_bytes = path.stat().st_size
        for _ in range(bit_count if size_bytes else 0):
            offset = file.seek(injector.random.randrange(size_bytes))
            value = file.read(1)[0] ^ (1 << injector.random.randrange(8))
            file.seek(offset)
            file.write(bytes([value]))


async def corrupt_models(injector: Injector, targets: list[Replica], models: list[tuple[int, str]]) -> None:
    """Flips a bit in each model on each of `targets`, and downloads it from there."""
    for replica in targets:
        for version, model_hash in models:
            for path in replica.data_directory.glob(f"*/*/{model_hash}"):
                flip_bits(injector, path, 1)
            await injector.workload.operator.call_node(replica.name, "GET", f"/v1/versions/{version}/model")


async def corrupt_blobs(injector: Injector) -> None:
    """Corrupts the uploads and models of running replicas."""
    await injector.wait_for_repair()
    while len(models := await injector.list_models()) < MODEL_CACHE_BOUND + 3:
        await injector.wait_for_repair()
    targets = await injector.choose_minority()
    for replica in targets:
        for version, _ in models[-MODEL_CACHE_BOUND:]:
            await injector.workload.operator.call_node(replica.name, "GET", f"/v1/versions/{version}/model")
    await injector.begin_fault(list_names(targets))
    for replica in targets:
        for path in replica.list_files():
            if len(path.name) >= 64 and "versions" not in path.parts:
                flip_bits(injector, path, 1)
    # These models are read from the disk, so the running replica must find and repair them.
    await corrupt_models(injector, targets, injector.random.sample(models[:-MODEL_CACHE_BOUND], 3))
    await injector.wait_for_repair()
    # These are served from memory, so only the scrub after a start is certain to find the damage.
    await corrupt_models(injector, targets, (await injector.list_models())[-3:])
    await injector.hold_fault(1, 2)
    kill_processes(targets)
    start_processes(targets)


async def corrupt_database(injector: Injector) -> None:
    """Flips bits in the Raft log or the ledger of a stopped replica, which must then recover unaided."""
    await injector.wait_for_repair()
    replica = (await injector.choose_minority())[0]
    await injector.begin_fault([replica.name])
    replica.kill_process()
    path = injector.random.choice(sorted(replica.data_directory.glob("consensus/*.redb")))
    flip_bits(injector, path, injector.random.choice([3, 30, 300]))
    replica.start_process()


async def fill_disks(injector: Injector) -> None:
    """Leaves either no space or less than the reserve, on a minority or on all replicas."""
    targets = injector.random.choice([await injector.choose_minority(), injector.replicas])
    free_bytes = injector.random.choice([0, 64 << 20])
    await injector.begin_fault(list_names(targets))
    for replica in targets:
        replica.fill_disk(free_bytes)
    await injector.hold_fault(2, 5)
    for replica in targets:
        replica.free_disk()


async def skew_clocks(injector: Injector) -> None:
    """Steps each wall clock by up to an hour either way. The offsets remain during the following faults."""
    await injector.begin_fault(list_names(injector.replicas))
    for replica in injector.replicas:
        replica.set_clock_offset(injector.random.choice([0, 1, 1]) * injector.random.randint(-3600, 3600))
    await injector.hold_fault(2, 3)


async def replace_replica(injector: Injector) -> None:
    await injector.wait_for_repair()
    replica = (await injector.choose_minority())[0]
    await injector.begin_fault([replica.name])
    if injector.random.random() < 0.5:
        replica.kill_process()
    async with injector.expect_completion("liveness", f"the replacement of {replica.name}", 60):
        await injector.deployment.add_node()
        await injector.deployment.remove_node(replica.name)


async def disturb_replacement(injector: Injector) -> None:
    """Restarts random nodes while the membership changes."""

    async def restart_nodes() -> None:
        for _ in range(3):
            await injector.hold_fault(0, 1.5)
            node = injector.random.choice(injector.replicas)
            if node.child:
                node.kill_process()
                node.start_process()

    await injector.wait_for_repair()
    replica = (await injector.choose_minority())[0]
    await injector.begin_fault([replica.name])
    restarts = asyncio.create_task(restart_nodes())
    async with injector.expect_completion("liveness", f"the replacement of {replica.name}", 90):
        await injector.deployment.add_node()
        await injector.deployment.remove_node(replica.name)
    await restarts


async def wipe_worker(injector: Injector) -> None:
    """A worker joins, holds uploads, loses its disk, and is removed, running or dead."""
    await injector.wait_for_repair()
    async with injector.expect_completion("liveness", "a publication with a new worker", 60):
        worker = await injector.deployment.add_node("--worker")
        await injector.workload.wait_for_publication()
    await injector.begin_fault([worker.name])
    worker.kill_process()
    worker.wipe_disk()
    if injector.random.random() < 0.5:
        worker.start_process()
        await injector.hold_fault()
    async with injector.expect_completion("liveness", "the removal of the worker", 60):
        await injector.deployment.remove_node(worker.name)


async def kill_sites(injector: Injector) -> None:
    """Kills half of the recording sites, and wipes the state of half of those."""
    sites = injector.random.sample(injector.workload.sites, len(injector.workload.sites) // 2)
    await injector.begin_fault([site.client.name for site in sites])
    await asyncio.gather(*(site.abort_cycles() for site in sites))
    await injector.hold_fault(0, 1)
    for site in sites[::2]:
        site.wipe_state()
    for site in sites:
        site.start_cycles()


async def wait_for_merged_uploads(injector: Injector, names: list[str]) -> None:
    """Requires that each site has a merged upload of a round that opens after this call begins."""
    async with injector.expect_completion("liveness", f"a merged upload of each of {names}"):
        last_round = (await injector.workload.get_status())["state"]["last_round"]
        for name in names:
            path, query = f"/v1/sites/{name}/uploads", {"limit": 5}
            while not any(
                upload["status"] == "merged" and upload["receipt"]["round"] > last_round
                for upload in (await injector.workload.operator.call_cluster("GET", path, query)).body
            ):
                await asyncio.sleep(0.2)


async def kill_agents(injector: Injector) -> None:
    """Kills the real agents and wipes one. Each must then be merged again, and the wiped one must hold releases."""
    agents = list(injector.deployment.agents.values())
    await injector.begin_fault(list_names(agents))
    kill_processes(agents)
    wiped_agent = injector.random.choice(agents)
    shutil.rmtree(wiped_agent.directory / "data")
    start_processes(agents)
    await wait_for_merged_uploads(injector, list_names(agents))
    async with injector.expect_completion("plant", f"a hold at {wiped_agent.name}"):
        await wiped_agent.resume_after_data_loss()


async def cancel_run(injector: Injector) -> None:
    await injector.begin_fault([])
    async with injector.expect_completion("liveness", "the cancellation"):
        await injector.workload.cancel_run()


async def wait_for_round(injector: Injector, description: str, predicate: Callable[[Json], bool]) -> None:
    """Waits for a round that satisfies `predicate`, from the current round on."""
    async with injector.expect_completion("P5", description, 60):
        query = {"from": (await injector.workload.get_status())["state"]["last_round"]}
        while not any(map(predicate, (await injector.workload.operator.call_cluster("GET", "/v1/rounds", query)).body)):
            await asyncio.sleep(0.2)


async def cross_quorum_boundary(injector: Injector) -> None:
    """Exactly 60% of the sites report, and then one site fewer."""
    quorum_size, sites = injector.workload.quorum_size, injector.workload.sites
    agents = list(injector.deployment.agents.values())
    await injector.begin_fault([])
    kill_processes(agents)
    await asyncio.gather(*(site.abort_cycles() for site in sites[quorum_size:]))
    await wait_for_round(
        injector,
        f"a publication with {quorum_size} sites",
        lambda record: record["status"] == "published" and record["reported_count"] == quorum_size,
    )
    await sites[quorum_size - 1].abort_cycles()
    await wait_for_round(
        injector,
        f"a refusal with {quorum_size - 1} sites",
        lambda record: record.get("reason") == "no_quorum" and record["reported_count"] == quorum_size - 1,
    )
    start_processes(agents)
    for site in sites:
        site.start_cycles()


async def cross_gate_boundary(injector: Injector) -> None:
    """Candidates score 2.001% below the best version, and then 1.999%."""
    control_directory = injector.deployment.control_directory
    await injector.begin_fault([])
    # After a refusal with this score, no candidate with an earlier score is in progress, so the best score is stable.
    set_score_override(control_directory, "-1000000")
    await wait_for_round(injector, "a refusal of -1000000", lambda record: record.get("candidate_score") == -1000000)
    status = await injector.workload.get_status()
    best = await injector.workload.operator.call_cluster("GET", f"/v1/versions/{status['state']['best_version']}")
    best_score = best.body["manifest"]["score"]

    async def expect_outcome(drop: float, outcome: str) -> None:
        score = round(best_score - drop * abs(best_score), 3)
        set_score_override(control_directory, str(score))
        await wait_for_round(
            injector,
            f"a {outcome} candidate with score {score} against {best_score}",
            lambda record: record["status"] == outcome and record.get("candidate_score") == score,
        )

    await expect_outcome(0.02001, "refused")
    await expect_outcome(0.01999, "published")
    # This is within 2% of the previous version, but not of the best.
    await expect_outcome(0.02002, "refused")
    set_score_override(control_directory, None)


async def hang_reference_command(injector: Injector) -> None:
    await injector.begin_fault([])
    set_score_override(injector.deployment.control_directory, "hang")
    await wait_for_round(injector, "a check_failed refusal", lambda record: record.get("reason") == "check_failed")
    set_score_override(injector.deployment.control_directory, None)


RECOVERY_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (
        *(kill_leader, kill_follower, kill_majority, kill_all, kill_during_recovery, kill_before_reply, pause_leader),
        *(partition_symmetric, partition_one_way, partition_one_link, overlap_faults, disturb_rejoin),
        *(wipe_disk, roll_back_disk, roll_back_with_peer_down, wipe_with_peer_down),
        *(corrupt_blobs, corrupt_database, fill_disks, skew_clocks),
        *(replace_replica, disturb_replacement, wipe_worker),
        *(kill_sites, kill_agents, cancel_run, cross_quorum_boundary, cross_gate_boundary, hang_reference_command),
    )
}


def find_missing_requirement(name: str, injector: Injector) -> str | None:
    if name == "fill_disks" and not all(replica.has_own_disk for replica in injector.replicas):
        return "the permission to mount a tmpfs"
    if name.endswith("_full_pool") and not (
        injector.replicas[0].has_own_disk and Path("/dev/loop-control").exists() and shutil.which("mkfs.ext4")
    ):
        return "mkfs.ext4, and the permission to mount a loop device"
    if name in CLOCK_FAULT_NAMES and not FAKETIME_LIBRARY:
        return "libfaketime"
    if name in CLOCK_FAULT_NAMES and injector.deployment.certificate_lifetime_seconds:
        return "certificates that outlast the clocks' offsets"
    return None
