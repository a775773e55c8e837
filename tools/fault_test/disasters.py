"""Scenarios beyond the fault model, which the operator resolves as docs/recovery.md describes."""

import asyncio
import time

from .history import Json
from .injector import Injector
from .plants import expect_release_installed, read_installed_policy, release_new_version
from .processes import Replica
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
    """A restore needs a correct clock, and the current replicas in `nodes`."""
    await injector.correct_clocks()
    injector.deployment.update_node_lists()
    await injector.wait_for_repair()


async def start_epoch(injector: Injector, replica: Replica, saved_at: float, *command: str) -> None:
    """Runs `command` on `replica` while all replicas are dead. The others return with or without their disks."""
    others = injector.list_others([replica])
    for other in others:
        if injector.random.random() < 0.5:
            other.wipe_disk()
    async with injector.expect_completion("restore", f"a successful `pessimist {command[0]}`"):
        await injector.deployment.run_node_command(replica, *command)
    injector.workload.recorder.record_event("restore", saved_at=saved_at)
    start_processes([replica, *others])
    await disturb_replicas(injector, 4)


def is_recoverable(injector: Injector, status: Json) -> bool:
    """Returns false if a site has a version whose manifest or model the recording sites do not have."""
    history, latest = injector.workload.site_history, status["state"]["latest_version"]
    return history.model_version >= max(latest, status["state"]["restore"]["highest_seen"]["version"]) and all(
        version in history.manifests for version in range(latest + 1, history.model_version)
    )


async def force_end(injector: Injector) -> None:
    injector.workload.recorder.record_event("force")
    await injector.workload.operator.call_cluster("POST", "/v1/restore/finish", request={"force": True})


async def complete_restore(injector: Injector) -> None:
    """Waits for the sites' reports, and forces the end only if they hold too little."""
    workload = injector.workload
    async with injector.expect_completion("restore", "a report of every site", 60):
        await workload.wait_for_status(lambda status: not (status["state"]["restore"] or {}).get("awaited_sites"))
        deadline = time.monotonic() + RESTORE_END_SECONDS
        status = await workload.wait_for_status(
            lambda status: not status["state"]["restore"] or time.monotonic() > deadline
        )
        if status["state"]["restore"]:
            message = f"the sites returned everything, but the restore did not end: {status['state']}"
            injector.require_condition(not is_recoverable(injector, status), "restore", message)
            await force_end(injector)


async def resume_operation(injector: Injector) -> None:
    """Notes what the restore has lost, repeats the release, which it may have lost too, and ends the hold."""
    workload = injector.workload
    async with injector.expect_completion("restore", "every replica ready, and a release", 60):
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
    replica = injector.random.choice(injector.replicas)
    await injector.begin_fault(list_names(injector.replicas))
    async with workload.run_lock:
        kill_processes(injector.replicas)
        if are_sites_silent:
            await kill_all_sites(injector)
        replica.wipe_disk()
        await start_epoch(injector, replica, saved_at, "restore", str(injector.deployment.directory / "backup"))
        if are_sites_silent:
            async with injector.expect_completion("restore", "the forced end", 60):
                await force_end(injector)
            start_all_sites(injector)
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
    site, replica = workload.sites[-1], injector.random.choice(injector.replicas)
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
        await start_epoch(injector, replica, saved_at, "restore", str(deployment.directory / "backup"))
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


async def override_from_survivor(injector: Injector, lacks_model: bool, is_model_unseen: bool = False) -> None:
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
        await start_epoch(injector, survivor, saved_at, "override-quorum")
        if is_model_unseen:
            start_all_sites(injector)
        await complete_restore(injector)
        await resume_operation(injector)


async def override_quorum(injector: Injector) -> None:
    await override_from_survivor(injector, lacks_model=False)


async def override_without_model(injector: Injector) -> None:
    """A publication needs only f+1 copies, so the survivor may not have fetched the latest model yet."""
    await override_from_survivor(injector, lacks_model=True)


async def override_with_lost_model(injector: Injector) -> None:
    """No site has that model either, and it is the best one."""
    await override_from_survivor(injector, lacks_model=True, is_model_unseen=True)


DISASTER_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (restore_backup, force_restore, override_quorum, override_without_model, override_with_lost_model)
}
