"""Faults that keep a leader from driving rounds, while its Raft heartbeats continue."""

import contextlib
from collections.abc import Iterator

from .deployment import RELAY_PORT, Deployment
from .health import expect_problems
from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .relay import list_all_flows, list_flows
from .scenarios import Scenario, list_names

# The ports of a link fault: both, the API's or Raft's.
BLOCKED_PORTS = {"links": None, "API link": RELAY_PORT, "Raft link": RELAY_PORT + 1}
LEADER_FAULTS = [
    *(f"{direction} {links}" for direction in ("inbound", "outbound") for links in BLOCKED_PORTS),
    *("full disk", "stalled disk", "failing disk", "failing archive", "failing check"),
]
# With these, the node can commit nothing, so it must not be ready.
UNREADY_FAULTS = {fault for fault in LEADER_FAULTS if fault.endswith(("links", "Raft link", "disk"))}


@contextlib.contextmanager
def impair_replica(deployment: Deployment, replica: Replica, fault: str) -> Iterator[None]:
    """`fault` is one of `LEADER_FAULTS`. A link fault holds back the requests on the connections of one direction."""
    direction, _, links = fault.partition(" ")
    with contextlib.ExitStack() as stack:
        if links in BLOCKED_PORTS:
            sides = [name for name in deployment.replicas if name != replica.name], [replica.name]
            sources, destinations = sides if direction == "inbound" else reversed(sides)
            deployment.network.block_flows(list_flows(sources, destinations, "request"), BLOCKED_PORTS[links])
            stack.callback(deployment.network.heal_partition, True)
        elif fault == "full disk":
            replica.fill_disk(0)
            stack.callback(replica.free_disk)
        else:
            flag_path = {
                "stalled disk": replica.directory / "fsync-stalls",
                "failing disk": replica.fsync_failure_path,
                "failing archive": replica.directory / "failing-archive",
                "failing check": deployment.control_directory / f"broken-{replica.name}",
            }[fault]
            flag_path.symlink_to(deployment.archive_directory)
            stack.callback(flag_path.unlink)
        yield


async def cut_api_links(injector: Injector) -> None:
    """The largest minority, with the leader, cannot use the others' API ports. Every Raft link works."""
    leader = await injector.find_leader()
    targets = [leader, *injector.random.sample(injector.list_others([leader]), injector.minority_size - 1)]
    inside, outside = list_names(targets), list_names(injector.list_others(targets))
    flows = injector.random.choice([list_all_flows(inside, outside), list_flows(inside, outside, "request")])
    await injector.begin_fault(inside)
    injector.deployment.network.block_flows(flows, RELAY_PORT)
    await expect_new_round_published(injector, f"while {inside} have no API links")
    injector.deployment.network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)


async def stall_fsync(injector: Injector) -> None:
    """The leader's fsync calls do not return. Rounds can continue until its next checkpoint, so it must step down."""
    await injector.correct_clocks()
    await injector.wait_for_repair()
    leader = await injector.find_leader()
    await injector.begin_fault([leader.name])
    flag_path = leader.directory / "fsync-stalls"
    flag_path.touch()
    try:
        async with injector.expect_completion("liveness", f"another leader than the stalled {leader.name}"):
            await injector.workload.wait_for_status(lambda status: status.get("leader") not in (None, leader.name))
        await expect_new_round_published(injector, f"while the disk of {leader.name} is stalled")
        await expect_problems(injector, {"disk_failing": [leader]})
    finally:
        flag_path.unlink()


async def delay_fsync(injector: Injector) -> None:
    """Each fsync of the leader takes seconds, but less than the 8 s after which its disk counts as failing."""
    await injector.correct_clocks()
    await injector.wait_for_repair()
    leader = await injector.find_leader()
    await injector.begin_fault([leader.name])
    delay_path = leader.directory / "fsync-delay"
    delay_path.write_bytes(bytes(injector.random.choice([2000, 5000])))
    try:
        async with injector.expect_completion("liveness", f"another leader than the slow {leader.name}"):
            await injector.workload.wait_for_status(lambda status: status.get("leader") not in (None, leader.name))
        await expect_new_round_published(injector, f"while the disk of {leader.name} is slow")
    finally:
        delay_path.unlink()


IMPAIRMENT_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (cut_api_links, stall_fsync, delay_fsync)
}
