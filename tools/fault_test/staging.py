"""A task whose pilots have a candidate almost all the time, and which alternates production runs and experiments."""

import itertools

from .fleet import FleetWorkload
from .release_checker import is_trained
from .workload import list_site_names

STAGED_ROUNDS_PER_RUN = 3
PILOT_INTERVAL = 10


class StagedWorkload(FleetWorkload):
    async def list_trained_versions(self) -> list[int]:
        """Omits the experiments, which cannot be released."""
        manifests = [item for item in await self.list_manifests() if is_trained(item) and not item.get("experiment")]
        return sorted({manifest["version"] for manifest in manifests} - self.lost_versions)

    async def _complete_run(self, **options: str) -> None:
        async with self.run_lock:
            await self.start_run(STAGED_ROUNDS_PER_RUN, **options)
        await self.wait_for_run_end()

    async def _stage_last_version(self) -> None:
        await self.request_release(version=(await self.list_trained_versions())[-1])
        await self.set_release_hold(False)

    async def prepare_runs(self) -> None:
        """Gives all sites a release, and then the pilots a candidate from a run or from the operator."""
        while not (await self.get_status())["release"]:
            await self._complete_run()
        pilots = list_site_names(self._site_count, self.site_prefix)[::PILOT_INTERVAL]
        self.recorder.record_event("staging", pilots=pilots)
        await self.operator.call_cluster("POST", "/v1/site-tags", request={"sites": pilots, "added": ["pilot"]})
        policy = {"pilot_tag": "pilot", "promote_after_seconds": 86400}
        await self.operator.call_cluster("PUT", "/v1/staging-policy", request=policy)
        await self._stage_last_version()

    async def repeat_runs(self) -> None:
        for ending in itertools.cycle(["promotion", "rollback", "rollback"]):
            await self._complete_run(experiment="trial")
            await self._complete_run()
            # A recovery holds the lock, so it never falls between two candidates.
            async with self.run_lock:
                await self.request_release(f"/v1/releases/{ending}")
                await self._stage_last_version()
