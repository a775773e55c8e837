"""Scenarios in which work must succeed while the fault is still in force."""

import asyncio
import datetime
import signal
import time
from typing import Any

from tools.harness.blobs import read_stored_uploads

from .api import compute_hash
from .evaluators import FLEET_TOLERANCE
from .history import Json
from .injector import Injector
from .processes import Process, Replica
from .relay import list_all_flows, list_flows
from .scenarios import (
    Scenario,
    corrupt_models,
    disturb_replicas,
    kill_leader,
    kill_processes,
    list_names,
    start_processes,
)

LINK_DELAY_SECONDS = 0.1
SHORT_RUN_ROUND_COUNT = 3
COUNTED_UPLOAD_COUNT = 30


async def expect_new_round_published(injector: Injector, condition: str) -> None:
    """Requires the publication of a round that opens after this call begins."""
    async with injector.expect_completion("liveness", f"a publication {condition}", 60):
        last_round = (await injector.workload.get_status())["state"]["last_round"]
        await injector.workload.wait_for_status(
            lambda status: (status["latest_version"]["manifest"]["round"] or 0) > last_round
        )


async def publish_without_minority(injector: Injector) -> None:
    """A minority stays dead, or cut off in both directions or in one, until the others have published."""
    targets, network = await injector.choose_minority(), injector.deployment.network
    inside, outside = list_names(targets), list_names(injector.list_others(targets))
    flows = {
        "dead": [],
        "cut off": list_all_flows(inside, outside),
        "unable to send": list_flows(inside, outside, "request") + list_flows(outside, inside, "reply"),
        "unable to receive": list_flows(outside, inside, "request") + list_flows(inside, outside, "reply"),
    }
    state = injector.random.choice(list(flows))
    await injector.begin_fault(inside)
    killed = targets if state == "dead" else []
    kill_processes(killed)
    network.block_flows(flows[state])
    await expect_new_round_published(injector, f"while {inside} are {state}")
    for name in inside:
        reply = await injector.workload.operator.call_node(name, "GET", "/v1/ready")
        injector.require_condition(reply.status != 204, "P4", f"{name} is {state}, but reports that it is ready")
    network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)
    start_processes(killed)


async def delay_links(injector: Injector) -> None:
    """The leader is killed, and its successor must publish over slow links."""
    injector.deployment.network.set_delay(LINK_DELAY_SECONDS)
    await kill_leader(injector)
    await expect_new_round_published(injector, f"with a delay of {LINK_DELAY_SECONDS} s on every link")
    injector.deployment.network.set_delay(0)


async def stall_links(injector: Injector) -> None:
    """With a minority cut off, a round trip takes 1 s, and writes must commit. At 6 s, only safety is required."""
    targets, network = await injector.choose_minority(), injector.deployment.network
    others = list_names(injector.list_others(targets))
    await injector.begin_fault(list_names(targets))
    network.block_flows(list_all_flows(list_names(targets), others))
    network.set_delay(0.5)
    # Replies from before the delay keep the lease alive at first.
    await injector.hold_fault(3, 4)
    async with injector.expect_completion("liveness", "a commit with round trips of 1 s", 60):
        request, operator = {"held": False}, injector.workload.operator
        while (await operator.call_node(others[0], "PUT", "/v1/release-hold", None, request, None, 60)).status != 204:
            await asyncio.sleep(0.2)
    network.set_delay(3)
    await injector.hold_fault(6, 10)
    network.set_delay(0)
    network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)


async def corrupt_cached_models(injector: Injector) -> None:
    """A running replica must repair the files of the models that it serves from memory."""
    await injector.wait_for_repair()
    targets, models = await injector.choose_minority(), (await injector.list_models())[-2:]
    await injector.begin_fault(list_names(targets))
    for replica in targets:
        for version, _ in models:
            await injector.workload.operator.call_node(replica.name, "GET", f"/v1/versions/{version}/policy.onnx")
    await corrupt_models(injector, targets, models)
    await injector.wait_for_repair()


async def break_reference_command(injector: Injector) -> None:
    """The command fails on a minority that includes the leader."""
    names = list_names(await injector.choose_minority(includes_leader=True))
    paths = [injector.deployment.control_directory / f"broken-{name}" for name in names]
    await injector.begin_fault(names)
    for path in paths:
        path.touch()
    await expect_new_round_published(injector, f"while the reference command fails on {names}")
    for path in paths:
        path.unlink()


async def upgrade_replicas(injector: Injector) -> None:
    """Restarts one replica at a time with SIGTERM, as for maintenance of their machines."""
    await injector.begin_fault(list_names(injector.replicas))
    for replica in injector.random.sample(injector.replicas, len(injector.replicas)):
        await restart_cleanly(injector, replica)


async def restart_cleanly(injector: Injector, process: Process) -> None:
    async with injector.expect_completion("liveness", f"a clean exit and a restart of {process.name}"):
        await process.stop_with_signal(signal.SIGTERM)
        process.start_process()
        await injector.workload.wait_until_ready()


async def release_versions(injector: Injector) -> None:
    """The operator holds releases and releases random versions, untrained ones too, during overlapping faults."""
    workload = injector.workload

    async def release_version() -> None:
        state = (await workload.get_status())["state"]
        versions = set(range(state["first_policy_version"], state["next_version"])) - workload.lost_versions
        await workload.request_release(version=generator.choice(sorted(versions)))

    generator = injector.fork_random()
    async with injector.expect_completion("liveness", "releases, and a run during a hold", 120), workload.pause_runs():
        await workload.set_release_hold(True)
        await workload.start_run(SHORT_RUN_ROUND_COUNT)
        await injector.begin_fault(list_names(injector.replicas))
        faults = asyncio.create_task(disturb_replicas(injector, 8))
        while not faults.done():
            await release_version()
            await asyncio.sleep(0.1)
        await faults
        run = (await workload.wait_for_run_end())["run"]
        injector.require_condition(run.get("released_version") is None, "operator", f"{run} ignored the hold")
        await workload.set_release_hold(False)


def create_schedule(injector: Injector, start: datetime.datetime) -> Json:
    parameters = injector.workload.create_run_parameters(SHORT_RUN_ROUND_COUNT)
    return {"start_time": f"{start:%H:%M}", "time_zone": "UTC", "parameters": parameters}


async def start_scheduled_run(injector: Injector) -> None:
    """The clocks pass the scheduled time during overlapping faults, and again under a new leader. One run starts."""
    workload, offsets = injector.workload, {replica: replica.clock_offset_seconds for replica in injector.replicas}

    def set_clocks(moment: datetime.datetime) -> None:
        for replica in injector.replicas:
            replica.set_clock_offset(round(moment.timestamp() - time.time()))

    async with injector.expect_completion("liveness", "the scheduled run", 120), workload.pause_runs():
        last_run = (await workload.get_status())["state"]["last_run"]
        # This is later than every skewed clock, and than the start of any earlier schedule.
        start = datetime.datetime.now(datetime.UTC).replace(second=0) + datetime.timedelta(hours=2, minutes=last_run)
        await workload.operator.call_cluster("PUT", "/v1/schedule", request=create_schedule(injector, start))
        await injector.begin_fault(list_names(injector.replicas))
        set_clocks(start - datetime.timedelta(seconds=2))
        await disturb_replicas(injector, 8)
        await workload.wait_for_status(lambda status: status["state"]["last_run"] > last_run)
        await workload.wait_for_run_end()
        set_clocks(start - datetime.timedelta(seconds=2))
        leader = await injector.find_leader()
        leader.kill_process()
        leader.start_process()
        await injector.hold_fault(4, 5)
        status = await workload.get_status()
        run, release = status["run"], status.get("release")
        injector.require_condition(run["run"] == last_run + 1, "operator", f"the schedule also started {run}")
        if run.get("best"):
            reply = release and await workload.operator.call_cluster("GET", f"/v1/versions/{release['version']}")
            # A minority can shift each of two fleet scores.
            tolerance = 0 if workload.has_command else 2 * FLEET_TOLERANCE
            is_best = reply and reply.body["manifest"]["score"] + tolerance >= run["best"]["score"]
            injector.require_condition(is_best, "operator", f"{run} did not replace the worse release {release}")
        await workload.operator.call_cluster("DELETE", "/v1/schedule")
    for replica, offset_seconds in offsets.items():
        replica.set_clock_offset(offset_seconds)


async def delay_operator_requests(injector: Injector) -> None:
    """The first attempt of a setting's change reaches the leader after its retry, and after the opposite change."""
    operator, network = injector.workload.operator, injector.deployment.network
    schedule = create_schedule(injector, datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=2))
    status_path = f"/v1/sites/{injector.workload.sites[-1].client.name}/status"
    # With 120 or 20 sites, the quorum is the same without one of them.
    changes: list[tuple[str, Json, Json | None]] = [
        ("/v1/release-hold", {"held": True}, {"held": False}),
        (status_path, {"status": "suspended"}, {"status": "active"}),
        ("/v1/schedule", schedule, None),
    ]
    path, first_request, last_request = injector.random.choice(changes)
    leader = await injector.find_leader()
    follower = injector.random.choice(injector.list_others([leader]))
    await injector.begin_fault([follower.name])
    # Each attempt first passes a read barrier. The link fails when some have passed it and not yet sent their proposal.
    network.set_delay(LINK_DELAY_SECONDS)
    attempts = []
    for _ in range(20):
        attempt = operator.call_node(follower.name, "PUT", path, request=first_request, timeout_seconds=2)
        attempts.append(asyncio.create_task(attempt))
        await asyncio.sleep(0.05)
    network.block_flows([(follower.name, leader.name, "request")])
    network.set_delay(0)
    await asyncio.gather(*attempts)
    async with injector.expect_completion("liveness", f"two changes of {path}"):
        for request in (first_request, last_request):
            while not (
                await operator.call_node(leader.name, "PUT" if request else "DELETE", path, None, request)
            ).is_final:
                await asyncio.sleep(0.1)
    network.heal_partition(drops_held_bytes=False)
    await injector.hold_fault(1, 2)


def count_intact_copies(replicas: list[Replica], receipt: Json) -> int:
    count = 0
    for replica in replicas:
        copies = read_stored_uploads(replica.data_directory, str(receipt["round"]), receipt["hash"])
        count += any(compute_hash(data) == receipt["hash"] for data in copies)
    return count


async def count_upload_copies(injector: Injector) -> None:
    """Reads the files of pending uploads from the disks, while a minority is killed and restarted in the burst."""
    workload, counted_hashes = injector.workload, set[str]()
    await injector.wait_for_repair()
    targets = await injector.choose_minority()
    await injector.begin_fault(list_names(targets))
    kill_processes(targets)

    async def read_from_survivor(path: str) -> Any:
        """The backoff after a call to a dead replica can outlast the time for which an upload is pending."""
        node = injector.list_others(targets)[0].name
        while (reply := await workload.operator.call_node(node, "GET", path)).status != 200:
            await asyncio.sleep(0.05)
        return reply.body

    async def list_pending_receipts(round_number: int) -> list[Json]:
        uploads = await read_from_survivor(f"/v1/rounds/{round_number}/uploads")
        return [upload["receipt"] for upload in uploads if upload["status"] == "pending"]

    async def record_copy_count(round_number: int, receipt: Json) -> None:
        count = await asyncio.to_thread(count_intact_copies, injector.replicas, receipt)
        # The files of a resolved upload may have been deleted before they were read.
        if receipt in await list_pending_receipts(round_number):
            counted_hashes.add(receipt["hash"])
            workload.recorder.record_event(
                "copies", hash=receipt["hash"], count=count, replica_count=len(injector.replicas)
            )

    async def sample_round(round_number: int) -> None:
        """An upload is pending for about 1 s, so no sample may wait for the reads or requests of another."""
        receipts = await list_pending_receipts(round_number)
        await asyncio.gather(
            *(record_copy_count(round_number, receipt) for receipt in receipts if receipt["hash"] not in counted_hashes)
        )

    # The first pass counts while the targets are down, and the second after their restart.
    for _ in range(2):
        expected_count = len(counted_hashes) + COUNTED_UPLOAD_COUNT
        async with injector.expect_completion("liveness", f"{COUNTED_UPLOAD_COUNT} pending uploads", 60):
            while len(counted_hashes) < expected_count:
                last_round = (await read_from_survivor("/v1/status"))["state"]["last_round"]
                await asyncio.gather(sample_round(last_round), sample_round(last_round - 1))
                await asyncio.sleep(0.02)
        start_processes(targets)


OPERATION_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (
        *(publish_without_minority, delay_links, stall_links, corrupt_cached_models, break_reference_command),
        *(upgrade_replicas, release_versions, start_scheduled_run, delay_operator_requests),
    )
}
