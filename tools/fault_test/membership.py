"""Scenarios in which the operator changes who belongs to the cluster: its nodes and its sites."""

import asyncio

from tools.harness.https import create_tls_context

from .api import Client
from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .scenarios import Scenario, disturb_replicas, wait_for_merged_uploads
from .uploads import get_upload_path

REFUSAL_TIMEOUT_SECONDS = 60


async def expect_exclusion(injector: Injector, node: Replica, condition: str) -> None:
    """Requires that `node`, which runs and is no member, stores no upload of a new round and is not ready."""
    last_round = (await injector.workload.get_status())["state"]["last_round"]
    await injector.hold_fault(2, 3)
    await expect_new_round_published(injector, f"while {node.name} {condition}")
    rounds = {int(path.parent.name) for path in node.data_directory.glob("blobs/uploads/*/*")}
    message = f"{node.name} {condition}, but stores uploads of the rounds {sorted(rounds)} after round {last_round}"
    injector.require_condition(max(rounds, default=0) <= last_round, "membership", message)
    reply = await injector.workload.operator.call_node(node.name, "GET", "/v1/ready")
    injector.require_condition(reply.status != 204, "membership", f"{node.name} {condition}, but reports ready")


async def restart_removed_node(injector: Injector, node: Replica) -> None:
    """Removes `node`, which runs on, and then restarts with its own, an old and an empty disk. Sites still call it."""
    await node.take_snapshot()
    await injector.begin_fault([node.name])
    async with injector.expect_completion("liveness", f"the removal of {node.name}", 60):
        await injector.deployment.remove_node(node.name, keeps_running=True)
    await expect_exclusion(injector, node, "was removed")
    for disk in injector.random.sample(["its own", "an old", "an empty"], 3):
        node.kill_process()
        if disk == "an old":
            await node.roll_back_disk()
        elif disk == "an empty":
            node.wipe_disk()
        node.start_process()
        await disturb_replicas(injector, 2)
        await expect_exclusion(injector, node, f"was removed and restarted with {disk} disk")


async def restart_removed_worker(injector: Injector) -> None:
    """The worker is also excluded before it is added, and can be added again after its removal."""
    deployment = injector.deployment
    await injector.wait_for_repair()
    worker = await deployment.start_node("--worker")
    deployment.announce_node(worker.name)
    await expect_exclusion(injector, worker, "was never added")
    async with injector.expect_completion("liveness", "a publication with a new worker", 60):
        await deployment.admit_node(worker.name, "--worker")
        await injector.workload.wait_for_publication()
    await restart_removed_node(injector, worker)
    async with injector.expect_completion("liveness", "a second addition and removal of the worker", 90):
        await deployment.admit_node(worker.name, "--worker")
        await injector.workload.wait_until_ready()
        await injector.workload.wait_for_publication()
        await deployment.remove_node(worker.name)


async def restart_removed_replica(injector: Injector) -> None:
    await injector.wait_for_repair()
    replica = (await injector.choose_minority())[0]
    async with injector.expect_completion("liveness", f"a successor of {replica.name}", 60):
        await injector.deployment.add_node()
    await restart_removed_node(injector, replica)
    injector.deployment.discard_node(replica.name)


async def revoke_during_faults(injector: Injector, name: str) -> None:
    """With 120 or 20 sites, the quorum is the same without one of them."""
    operator, path = injector.workload.operator, f"/v1/sites/{name}"
    await injector.begin_fault([name])
    faults = asyncio.create_task(disturb_replicas(injector, 8))
    async with injector.expect_completion("liveness", f"the revocation of {name}", REFUSAL_TIMEOUT_SECONDS):
        while not any(
            upload["status"] == "pending" for upload in (await operator.call_cluster("GET", f"{path}/uploads")).body
        ):
            await asyncio.sleep(0.05)
        await operator.call_cluster("PUT", f"{path}/status", request={"status": "revoked"})
        await operator.call_cluster("GET", f"{path}/uploads")
        await faults
    await expect_new_round_published(injector, f"while {name} is revoked")


async def enrol_during_faults(injector: Injector, name: str) -> None:
    faults = asyncio.create_task(disturb_replicas(injector, 6))
    async with injector.expect_completion("liveness", f"a new enrolment of {name}", REFUSAL_TIMEOUT_SECONDS):
        await injector.repeat_command(lambda: injector.deployment.enrol_again(name), faults)


async def revoke_site(injector: Injector) -> None:
    """A site is revoked and enrols again, and then replaces that key too. Its earlier keys stay in use."""
    workload = injector.workload
    name = workload.sites[-1].client.name
    await revoke_during_faults(injector, name)
    for _ in range(2):
        old_client = workload.sites[-1].client
        await enrol_during_faults(injector, name)
        workload.replace_last_site(injector.deployment.key_indices[name])
        await wait_for_merged_uploads(injector, [name])
        last_round = (await workload.get_status())["state"]["last_round"]
        for node in old_client.addresses:
            await old_client.call_node(node, "POST", "/v1/renew")
            await old_client.call_node(node, "GET", get_upload_path(name, last_round))


async def revoke_agent(injector: Injector) -> None:
    """A real agent must exit when it is revoked, and be merged again after a new enrolment."""
    agent = injector.random.choice(list(injector.deployment.agents.values()))
    agent.is_supervised = False
    await revoke_during_faults(injector, agent.name)
    async with injector.expect_completion("access", f"the exit of {agent.name}"):
        while not agent.has_exited():
            await asyncio.sleep(0.1)
    await enrol_during_faults(injector, agent.name)
    agent.start_process()
    agent.is_supervised = True
    await wait_for_merged_uploads(injector, [agent.name])


async def revoke_operator_key(injector: Injector) -> None:
    """A second operator has open connections, and is revoked during overlapping faults."""
    deployment, operator = injector.deployment, injector.workload.operator
    name = f"operator-{injector.random.getrandbits(32)}"
    await deployment.run_operator_command("cluster", "issue", name, "--credentials", name)
    client = Client(
        name, create_tls_context(deployment.directory / name), operator.addresses, injector.workload.recorder
    )

    async def call_each_node() -> None:
        await asyncio.gather(*(client.call_node(node, "GET", "/v1/versions/0") for node in client.addresses))

    async def revoke_and_call() -> None:
        await deployment.revoke_operator(name)
        await call_each_node()

    await call_each_node()
    await injector.begin_fault([name])
    async with injector.expect_completion("liveness", f"the revocation of {name}", REFUSAL_TIMEOUT_SECONDS):
        await injector.repeat_command(revoke_and_call, asyncio.create_task(disturb_replicas(injector, 10)))
        await call_each_node()
        await injector.workload.wait_until_ready()
        await call_each_node()
    await client.close_session()


MEMBERSHIP_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (restart_removed_worker, restart_removed_replica, revoke_site, revoke_agent)
}
