"""Scenarios beyond the fault model, which the operator resolves as docs/recovery.md describes."""

import asyncio
import time
from pathlib import Path

from .injector import Injector
from .plants import expect_release_installed, read_installed_policy, release_new_version
from .scenarios import Scenario, disturb_replicas, kill_processes, list_names, start_processes
from .task import set_score_override

# How long a restore may last after the last site's report.
RESTORE_END_SECONDS = 10


async def create_backup(injector: Injector) -> float:
    """Backs up during overlapping faults, and returns when the successful attempt began. Newer versions follow."""
    deployment, started = injector.deployment, 0.0

    async def attempt_backup() -> None:
        nonlocal started
        started = time.monotonic()
        await deployment.run_node_command(replica, "backup", str(deployment.directory / "backup"))

    replica = injector.random.choice(injector.replicas)
    faults = asyncio.create_task(disturb_replicas(injector, 4))
    async with injector.expect_completion("liveness", "a backup, and three publications after it", 90):
        await injector.repeat_command(attempt_backup, faults)
        for _ in range(3):
            await injector.workload.wait_for_publication()
    return started


async def prepare_disaster(injector: Injector) -> None:
    """The operator's machine issues the new certificates, which a replica's clock must accept."""
    await injector.correct_clocks()
    injector.deployment.update_node_lists()
    await injector.wait_for_repair()


async def start_epoch(injector: Injector, source: Path | str, saved_at: float) -> None:
    """Recovers from `source` while all replicas are dead. Each returns with or without its disk."""
    async with injector.expect_completion("restore", "a successful `pessimist recover`"):
        await injector.deployment.recover_cluster(source)
    for replica in injector.replicas:
        if injector.random.random() < 0.5 and not Path(source).is_relative_to(replica.directory):
            replica.wipe_disk()
        injector.deployment.install_epoch(replica)
    for workload in injector.workloads:
        workload.trust_new_authority()
    injector.workload.recorder.record_event("restore", saved_at=saved_at)
    start_processes(injector.replicas)
    await disturb_replicas(injector, 4)


async def force_end(injector: Injector) -> None:
    injector.workload.recorder.record_event("force")
    await injector.workload.operator.call_cluster("POST", "/v1/restore/finish", request={"force": True})


async def complete_restore(injector: Injector) -> None:
    """Waits for the sites' reports and for the end, which may skip numbers only if no site has the latest model."""
    workload = injector.workload
    async with injector.expect_completion("restore", "a report of every site", 60):
        await workload.wait_for_status(lambda status: not (status["state"]["restore"] or {}).get("awaited_sites"))
    async with injector.expect_completion("restore", "the end of the recovery", RESTORE_END_SECONDS):
        status = await workload.wait_for_status(lambda status: not status["state"]["restore"])
    manifest = status["latest_version"]["manifest"]
    if manifest["kind"] == "restored" and manifest["epoch"] == status["state"]["epoch"]:
        message = f"the sites returned everything, but the recovery skipped numbers: {status['state']}"
        injector.require_condition(workload.site_history.model_version < manifest["parent_version"], "restore", message)
        # The checker then expects what it expects after a forced end.
        workload.recorder.record_event("force")


async def resume_operation(injector: Injector) -> None:
    """Notes what the restore has lost, repeats the release, which it may have lost too, and ends the hold."""
    async with injector.expect_completion("restore", "every replica ready, and a release", 60):
        for workload in injector.workloads:
            await workload.wait_until_ready()
            await workload.find_lost_versions()
            if versions := await workload.list_trained_versions():
                await workload.request_release(version=versions[-1])
            await workload.set_release_hold(False)


async def kill_all_sites(injector: Injector) -> None:
    kill_processes(list(injector.deployment.agents.values()))
    await asyncio.gather(*(site.abort_cycles() for site in injector.workload.sites))


def start_all_sites(injector: Injector) -> None:
    start_processes(list(injector.deployment.agents.values()))
    for site in injector.workload.sites:
        site.start_cycles()


async def publish_unseen_best_version(injector: Injector) -> None:
    """Kills the sites once a round has its quorum. Its candidate then gets a score above the best one."""
    workload, control_directory = injector.workload, injector.deployment.control_directory
    best_version = (await workload.get_status())["state"]["best_version"]
    best = await workload.operator.call_cluster("GET", f"/v1/versions/{best_version}")
    await workload.wait_for_status(
        lambda status: status["state"]["active_round"] and status["round"]["reported_count"] >= workload.quorum_size
    )
    set_score_override(control_directory, str(best.body["manifest"]["score"] + 1))
    await kill_all_sites(injector)
    await injector.hold_fault(2, 3)
    set_score_override(control_directory, None)


async def restore_from_backup(injector: Injector, are_sites_silent: bool) -> None:
    workload = injector.workload
    await prepare_disaster(injector)
    saved_at = await create_backup(injector)
    await injector.begin_fault(list_names(injector.replicas))
    async with workload.run_lock:
        kill_processes(injector.replicas)
        if are_sites_silent:
            await kill_all_sites(injector)
        await start_epoch(injector, injector.deployment.directory / "backup", saved_at)
        if are_sites_silent:
            async with injector.expect_completion("restore", "the forced end", 60):
                await force_end(injector)
            start_all_sites(injector)
        else:
            await complete_restore(injector)
        await resume_operation(injector)


async def restore_backup(injector: Injector) -> None:
    await restore_from_backup(injector, are_sites_silent=False)


async def force_restore(injector: Injector) -> None:
    await restore_from_backup(injector, are_sites_silent=True)


async def restore_after_withdrawal(injector: Injector) -> None:
    """The backup lacks a withdrawal and a site's revocation. The restore must undo neither."""
    workload, deployment = injector.workload, injector.deployment
    await prepare_disaster(injector)
    await release_new_version(injector)
    saved_at = await create_backup(injector)
    site = workload.sites[-1]
    await site.abort_cycles()
    async with injector.expect_completion("liveness", "a revocation and a withdrawal"):
        path = f"/v1/sites/{site.client.name}/status"
        await workload.operator.call_cluster("PUT", path, request={"status": "revoked"})
        await workload.request_release("/v1/releases/withdrawal")
        await workload.wait_for_publication()
    await expect_release_installed(injector)
    await injector.begin_fault(list_names(injector.replicas))
    async with workload.run_lock:
        kill_processes(injector.replicas)
        await start_epoch(injector, deployment.directory / "backup", saved_at)
        await complete_restore(injector)
        injector.random.choice(list(deployment.agents.values())).start_process()
        await injector.hold_fault(4, 5)
        for agent in deployment.agents.values():
            message = f"{agent.name} installed the withdrawn policy again"
            injector.require_condition(not read_installed_policy(agent), "plant", message)
        async with injector.expect_completion("liveness", f"a new enrolment of {site.client.name}", 60):
            await workload.wait_until_ready()
            await site.client.call_cluster("POST", "/v1/poll", request={})
            await deployment.enrol_again(site.client.name)
        workload.replace_last_site(deployment.key_indices[site.client.name])
        await resume_operation(injector)


async def recover_from_disk(injector: Injector, lacks_model: bool, is_model_unseen: bool = False) -> None:
    workload = injector.workload
    await prepare_disaster(injector)
    survivor, saved_at = injector.random.choice(injector.replicas), time.monotonic()
    # After a linearizable read, the survivor's log has everything that was acknowledged before `saved_at`.
    async with injector.expect_completion("liveness", f"a read from {survivor.name}"):
        while (await workload.operator.call_node(survivor.name, "GET", "/v1/status")).status != 200:
            await asyncio.sleep(0.1)
    old_hashes = {model_hash for _, model_hash in await injector.wait_for_repair()}
    async with injector.expect_completion("liveness", "a publication"):
        await workload.wait_for_publication()
    await injector.begin_fault(list_names(injector.replicas))
    async with workload.run_lock:
        async with injector.expect_completion("liveness", "the latest version"):
            if is_model_unseen:
                await publish_unseen_best_version(injector)
            model_hash = (await workload.get_status())["latest_version"]["manifest"]["model_hash"]
        kill_processes(injector.replicas)
        if lacks_model and model_hash not in old_hashes:
            for replica in injector.replicas:
                (replica.data_directory / "blobs/versions" / model_hash).unlink(missing_ok=True)
        await start_epoch(injector, survivor.data_directory, saved_at)
        if is_model_unseen:
            start_all_sites(injector)
        await complete_restore(injector)
        await resume_operation(injector)


async def recover_from_survivor(injector: Injector) -> None:
    await recover_from_disk(injector, lacks_model=False)


async def recover_without_model(injector: Injector) -> None:
    """A publication needs only f+1 copies, so the survivor may not have fetched the latest model yet."""
    await recover_from_disk(injector, lacks_model=True)


async def recover_with_lost_model(injector: Injector) -> None:
    """No site has that model either, and it is the best one."""
    await recover_from_disk(injector, lacks_model=True, is_model_unseen=True)


DISASTER_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (
        restore_backup,
        force_restore,
        recover_from_survivor,
        recover_without_model,
        recover_with_lost_model,
    )
}
