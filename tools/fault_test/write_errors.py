"""Real write errors: the replicas' ext4 volumes share a thin pool, which fills.

The kernel then marks the unwritten pages clean, which `failing_fsync.c` cannot imitate.
"""

import asyncio
import contextlib
import shutil
import subprocess
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica, write_until_full
from .scenarios import Scenario, kill_processes, list_names, start_processes

# Twice the default of `storage.reserved_bytes`.
VOLUME_BYTES = 512 << 20
# A volume is fully allocated only while it is created. Its metadata and data then take less than this.
USED_BYTES_PER_VOLUME = 128 << 20
# Each replica reopens its storage once a second, so it does so several times while the pool is full.
OUTAGE_SECONDS = 4
# The coordinator's `REGISTRATION_BATCH_SIZE`: one request then adds one Raft entry of about 9 kB.
SITES_PER_ENTRY = 1000
UNMOUNT_TIMEOUT_SECONDS = 60


def run_tool(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True)


@contextlib.contextmanager
def mount_file_system(directory: Path, *arguments: object) -> Iterator[None]:
    """Creates `directory` as the mount point, and deletes it afterwards."""
    directory.mkdir()
    run_tool("mount", *arguments, directory)
    try:
        yield
    finally:
        # A reference command can outlive its replica. `mount -o loop` detaches the device after the last user.
        run_tool("umount", "--lazy", directory)
        # Each sandbox that has started meanwhile, also of another test, has a copy of the mount. This detaches them.
        directory.rmdir()


@contextlib.contextmanager
def mount_image(image_path: Path, directory: Path) -> Iterator[None]:
    """Returns once the kernel has closed the file system. Until then, a mount would reuse its cache and its errors."""
    with mount_file_system(directory, "-o", "loop", image_path):
        yield
    deadline = time.monotonic() + UNMOUNT_TIMEOUT_SECONDS
    while subprocess.check_output(["losetup", "--associated", image_path]):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{image_path} is still in use {UNMOUNT_TIMEOUT_SECONDS} s after its unmount")
        time.sleep(0.05)


class ThinPool:
    """A tmpfs of sparse images. Each is mounted as one replica's data directory."""

    def __init__(self, directory: Path, replicas: list[Replica]) -> None:
        self._directory, self._replicas = directory, replicas
        self._volume_mounts = contextlib.ExitStack()

    def _get_image_path(self, replica: Replica) -> Path:
        return self._directory / f"{replica.name}.img"

    def _mount_volume(self, replica: Replica) -> None:
        self._volume_mounts.enter_context(mount_image(self._get_image_path(replica), replica.data_directory))

    def create_volumes(self) -> None:
        """Allocates the journal and the static metadata in the pool, and releases only the free blocks."""
        for replica in self._replicas:
            image_path, copy_path = self._get_image_path(replica), replica.directory / "moved-data"
            run_tool("truncate", "--size", VOLUME_BYTES, image_path)
            run_tool("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0", image_path)
            run_tool("fallocate", "--length", VOLUME_BYTES, image_path)
            run_tool("mv", replica.data_directory, copy_path)
            self._mount_volume(replica)
            (replica.data_directory / "lost+found").rmdir()
            run_tool("fstrim", replica.data_directory)
            run_tool("cp", "-a", "--no-target-directory", copy_path, replica.data_directory)
            shutil.rmtree(copy_path)
            run_tool("sync", "--file-system", replica.data_directory)

    def remount_volumes(self) -> None:
        """Drops the page cache, as a reboot does."""
        self.unmount_volumes()
        for replica in self._replicas:
            self._mount_volume(replica)

    def unmount_volumes(self) -> None:
        self._volume_mounts.close()

    def move_data_back(self) -> None:
        self.remount_volumes()
        for replica in self._replicas:
            run_tool("cp", "-a", replica.data_directory, replica.directory / "moved-data")
        self.unmount_volumes()
        for replica in self._replicas:
            run_tool("mv", replica.directory / "moved-data", replica.data_directory)

    def fill_space(self) -> None:
        write_until_full(self._directory / "filler")

    def free_space(self) -> None:
        (self._directory / "filler").unlink(missing_ok=True)


@contextlib.asynccontextmanager
async def use_thin_pool(injector: Injector) -> AsyncIterator[ThinPool]:
    """Moves all replicas to a pool, and back. None of them may find its Raft state corrupt meanwhile."""
    await injector.wait_for_repair()
    replicas, directory = injector.replicas, injector.deployment.directory / "pool"
    output_offsets = [len(replica.read_output()) for replica in replicas]
    size_bytes = VOLUME_BYTES + len(replicas) * USED_BYTES_PER_VOLUME
    with mount_file_system(directory, "-t", "tmpfs", "-o", f"size={size_bytes}", "pool"):
        pool = ThinPool(directory, replicas)
        try:
            kill_processes(replicas)
            await asyncio.to_thread(pool.create_volumes)
            start_processes(replicas)
            await expect_new_round_published(injector, "on the thin pool")
            await injector.wait_for_repair()
            yield pool
            await expect_new_round_published(injector, "after the remount")
            await injector.wait_for_repair()
        finally:
            kill_processes(replicas)
            for replica, offset in zip(replicas, output_offsets, strict=True):
                is_discarded = "discarding the Raft state" in replica.read_output()[offset:]
                injector.require_condition(not is_discarded, "P1", f"{replica.name} discarded its Raft state")
            try:
                pool.free_space()
                await asyncio.to_thread(pool.move_data_back)
            finally:
                pool.unmount_volumes()
            start_processes(replicas)


async def cause_write_errors(injector: Injector, pool: ThinPool) -> None:
    """Fills the pool, and extends the Raft log until a majority of the replicas has failed to write it.

    Only the first write of a block fails, and the pool already backs the free pages of the copied log. So each entry is
    larger than a page, to exhaust them. It registers a known site repeatedly, which leaves the sites unchanged.
    """
    request = {"sites": [injector.workload.sites[0].client.name] * SITES_PER_ENTRY}
    await injector.begin_fault(list_names(injector.replicas))
    await asyncio.to_thread(pool.fill_space)
    output_offsets = {replica: len(replica.read_output()) for replica in injector.replicas}

    def count_failed_replicas() -> int:
        outputs = [replica.read_output()[offset:] for replica, offset in output_offsets.items()]
        return sum("phase=Failed" in output or "phase=DiskFull" in output for output in outputs)

    async with injector.expect_completion("liveness", "a write error in the Raft storage of a majority"):
        while count_failed_replicas() <= injector.minority_size:
            # Uploads fail first, and the rounds then add no entries.
            await asyncio.gather(
                *(
                    injector.workload.operator.call_node(
                        replica.name, "POST", "/v1/sites", request=request, timeout_seconds=1
                    )
                    for replica in injector.replicas
                )
            )
    await asyncio.sleep(OUTAGE_SECONDS)


async def reboot_replicas(injector: Injector, pool: ThinPool) -> None:
    kill_processes(injector.replicas)
    pool.free_space()
    await asyncio.to_thread(pool.remount_volumes)
    start_processes(injector.replicas)


async def reboot_on_full_pool(injector: Injector) -> None:
    async with use_thin_pool(injector) as pool:
        await cause_write_errors(injector, pool)
        await reboot_replicas(injector, pool)


async def reboot_after_full_pool(injector: Injector) -> None:
    """The replicas write again before the reboot, on top of whatever the failed writes have left."""
    async with use_thin_pool(injector) as pool:
        await cause_write_errors(injector, pool)
        pool.free_space()
        await expect_new_round_published(injector, "after the pool has space again")
        await reboot_replicas(injector, pool)


WRITE_ERROR_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (reboot_on_full_pool, reboot_after_full_pool)
}
