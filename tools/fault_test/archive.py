"""Scenarios for a cluster with an archive."""

import asyncio
import os
import shutil
import time
from pathlib import Path

from .deployment import RELAY_PORT
from .disasters import complete_restore, prepare_disaster, resume_operation, start_epoch
from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .runtime_record import save_stopped_disk
from .scenarios import Scenario, kill_processes, list_names, start_processes
from .silence import end_silence, silence_minority

ARCHIVE_LOSS_SECONDS = 30


async def wait_for_archive(injector: Injector, is_current: bool) -> None:
    async with injector.expect_completion("health", f"archive.is_current = {is_current} on every replica"):
        for replica in injector.replicas:
            while True:
                reply = await injector.workload.operator.call_node(replica.name, "GET", "/v1/health")
                if reply.status == 200 and (reply.body["archive"] or {}).get("is_current") == is_current:
                    break
                await asyncio.sleep(0.1)


async def lose_archive(injector: Injector) -> None:
    """The archive disappears, and returns intact or empty."""
    directory = injector.deployment.archive_directory
    await wait_for_archive(injector, True)
    await injector.begin_fault([])
    hidden_directory = directory.rename(directory.with_name("hidden-archive"))
    async with injector.expect_completion("liveness", "publications without the archive", ARCHIVE_LOSS_SECONDS):
        for _ in range(2):
            await injector.workload.wait_for_publication()
    await wait_for_archive(injector, False)
    if injector.random.random() < 0.5:
        hidden_directory.rename(directory)
    else:
        shutil.rmtree(hidden_directory)
        directory.mkdir()
    await wait_for_archive(injector, True)
    async with injector.expect_completion("restore", "a successful `pessimist recover --verify`", 60):
        await injector.deployment.run_operator_command("recover", directory.as_uri(), "--verify")


def get_record_path(injector: Injector, replica: Replica) -> Path:
    host = injector.deployment.addresses[replica.name].split(":")[0]
    return Path(f"/dev/shm/pessimist-{os.geteuid()}/{host}:{RELAY_PORT + 1}")


async def resume_memory_snapshots(injector: Injector) -> None:
    """The replicas that the minority needs for a quorum resume with old disks and the matching runtime records."""
    await wait_for_archive(injector, True)
    lagging, (resumed, *holders) = await silence_minority(injector, "cut off", seconds=0)
    resumed.crash_process()
    await asyncio.to_thread(save_stopped_disk, resumed)
    record = get_record_path(injector, resumed).read_bytes()
    resumed.start_process()
    for _ in range(2):
        await expect_new_round_published(injector, "after the snapshot")
    await injector.begin_fault(list_names([resumed, *holders]))
    resumed.crash_process()
    kill_processes(holders)
    await resumed.roll_back_disk()
    get_record_path(injector, resumed).write_bytes(record)
    end_silence(injector, lagging, "cut off")
    resumed.start_process()
    # After 15 s, the uploads that only the holders have would be rejected.
    await injector.hold_fault(6, 8)
    start_processes(holders)


async def recover_from_archive(injector: Injector) -> None:
    """Every replica is lost, and with it nothing that was confirmed."""
    await prepare_disaster(injector)
    await wait_for_archive(injector, True)
    await injector.begin_fault(list_names(injector.replicas))
    async with injector.workload.run_lock:
        kill_processes(injector.replicas)
        saved_at = time.monotonic()
        for replica in injector.replicas:
            replica.wipe_disk()
            replica.data_directory.mkdir()
        await start_epoch(injector, injector.deployment.archive_directory.as_uri(), saved_at)
        await complete_restore(injector)
        await resume_operation(injector)


ARCHIVE_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (lose_archive, resume_memory_snapshots, recover_from_archive)
}
