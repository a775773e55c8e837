"""Scenarios about the cluster's time: wrong clocks and finish-by times."""

import datetime
import time

from .health import expect_problems
from .injector import Injector
from .operations import create_schedule, expect_new_round_published
from .processes import Replica
from .scenarios import Scenario, disturb_replicas, list_names, start_processes

OFFSETS_SECONDS = [hours * 3600 for hours in (1, 25, 200 * 24, 366 * 24)]
CLOCK_TOLERANCE_SECONDS = 5
UNLIMITED_ROUND_COUNT = 10_000


async def set_wrong_clocks(injector: Injector, targets: list[Replica], offsets_seconds: list[int]) -> None:
    """The clocks step between runs, then during a run with a finish-by time, and then before a restart."""
    workload = injector.workload

    def set_offset(offset_seconds: int) -> None:
        for replica in targets:
            replica.set_clock_offset(offset_seconds)

    def read_certificates() -> list[bytes]:
        return [(replica.directory / "credentials/certificate.pem").read_bytes() for replica in injector.replicas]

    await injector.correct_clocks()
    certificates, started = read_certificates(), time.time()
    async with injector.expect_completion("clock", "a run with wrong clocks", 180), workload.pause_runs():
        state = (await workload.get_status())["state"]
        schedule = create_schedule(injector, datetime.datetime.now(datetime.UTC) + datetime.timedelta(minutes=50))
        await workload.operator.call_cluster("PUT", "/v1/schedule", request=schedule)
        await injector.begin_fault(list_names(targets))
        set_offset(offsets_seconds[0])
        # libfaketime's cache, the exchange of the clocks and the driver's sleep can together take over 3 s.
        await injector.hold_fault(6, 7)
        run = (await workload.get_status())["run"]
        injector.require_condition(run["run"] == state["last_run"], "clock", f"a wrong clock started {run}")
        await workload.cancel_run()
        await workload.start_run(UNLIMITED_ROUND_COUNT, finish_within_ms=1_800_000)
        await workload.wait_for_publication()
        set_offset(offsets_seconds[1])
        await expect_problems(injector, {"wrong_clock": targets})
        run = (await workload.get_status())["run"]
        injector.require_condition(run["status"] == "running", "clock", f"a wrong clock ended {run}")
        if run["status"] == "running":
            set_offset(offsets_seconds[2])
            start_processes(targets)
            await injector.hold_fault(2, 3)
            await expect_new_round_published(injector, f"after a start with an offset of {offsets_seconds[2]} s")
        query = {"from": state["last_round"] + 1}
        for record in (await workload.operator.call_cluster("GET", "/v1/rounds", query)).body:
            error_seconds = max(started - record["opened_at_ms"] / 1000, record["opened_at_ms"] / 1000 - time.time())
            is_unaffected = error_seconds <= CLOCK_TOLERANCE_SECONDS and record["reason"] != "no_quorum"
            injector.require_condition(is_unaffected, "clock", f"a wrong clock dated or refused {record}")
        await workload.operator.call_cluster("DELETE", "/v1/schedule")
        await workload.cancel_run()
    injector.require_condition(read_certificates() == certificates, "clock", "a wrong clock replaced a certificate")
    set_offset(0)


async def set_minority_clocks(injector: Injector, sign: int) -> None:
    offsets_seconds = [sign * offset for offset in injector.random.sample(OFFSETS_SECONDS, 3)]
    await set_wrong_clocks(injector, await injector.choose_minority(), offsets_seconds)


async def set_clocks_ahead(injector: Injector) -> None:
    await set_minority_clocks(injector, sign=1)


async def set_clocks_behind(injector: Injector) -> None:
    await set_minority_clocks(injector, sign=-1)


async def reach_finish_time(injector: Injector) -> None:
    """The finish-by time passes during overlapping faults. The checker knows when the run may end at the earliest."""
    workload, duration_ms = injector.workload, injector.random.randint(4000, 12_000)
    await injector.correct_clocks()
    async with injector.expect_completion("liveness", "the end of the run", 60), workload.pause_runs():
        await workload.start_run(UNLIMITED_ROUND_COUNT, finish_within_ms=duration_ms)
        await injector.begin_fault(list_names(injector.replicas))
        await disturb_replicas(injector, 10)
        async with injector.expect_completion("clock", "the end of the run at its finish-by time"):
            run = (await workload.wait_for_run_end())["run"]
        injector.require_condition(run["status"] == "deadline_reached", "clock", f"{run} ended for another cause")


CLOCK_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (set_clocks_ahead, set_clocks_behind, reach_finish_time)
}
