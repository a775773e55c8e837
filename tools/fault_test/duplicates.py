"""Scenarios in which an attempt of an operator's command arrives after its retry, and after a later command."""

import asyncio
import contextlib
import datetime
import http.client

from tools.harness.interceptor import Interceptor, Loss

from .injector import Injector
from .operations import create_schedule
from .scenarios import Scenario, disturb_replicas, list_names

LOSSES: list[Loss] = ["request", "reply", "all_requests"]


async def duplicate_operator_requests(injector: Injector) -> None:
    """Each replica gets copies of real commands' requests during overlapping faults. The later changes must stay."""
    deployment, workload = injector.deployment, injector.workload
    # With 120 or 20 sites, the quorum is the same without one of them.
    site = workload.sites[-1].client.name
    schedule = create_schedule(injector, datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=2))
    node_directory = injector.replicas[0].directory / "credentials"
    interceptors = []

    async def capture_command(*arguments: str, path: str, value: object) -> None:
        loss = injector.random.choice(LOSSES)
        interceptor = Interceptor(node_directory, deployment.directory / "cluster/operator", loss)
        interceptors.append(stack.enter_context(interceptor))
        command = deployment.run_operator_command(*arguments, "--proxy", interceptor.url)
        with contextlib.suppress(*([RuntimeError] if loss == "all_requests" else [])):
            await deployment.record_command(command, {path: value})

    async def deliver_duplicates(address: str) -> None:
        for interceptor in interceptors:
            # The status 503 and a broken connection leave it open whether the ledger saw the duplicate.
            status = 503
            while status >= 500:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    reply = await asyncio.to_thread(interceptor.deliver_request, interceptor.changes[0], address)
                    status = reply.status
                await asyncio.sleep(0.1)
            await workload.get_status()

    with contextlib.ExitStack() as stack:
        async with injector.expect_completion("liveness", "commands, and their opposites", 120):
            await capture_command("releases", "resume", path="/v1/release-hold", value=False)
            await workload.set_release_hold(True)
            await capture_command("schedule", "clear", path="/v1/schedule", value=None)
            await workload.operator.call_cluster("PUT", "/v1/schedule", request=schedule)
            await capture_command("sites", "suspend", site, path=f"/v1/sites/{site}/status", value="suspended")
            await workload.operator.call_cluster("PUT", f"/v1/sites/{site}/status", request={"status": "active"})
        await injector.begin_fault(list_names(injector.replicas))
        async with injector.expect_completion("liveness", "an answer to each duplicate", 120):
            await asyncio.gather(disturb_replicas(injector, 4), *map(deliver_duplicates, deployment.addresses.values()))
            await workload.set_release_hold(False)
            await workload.operator.call_cluster("DELETE", "/v1/schedule")


DUPLICATE_SCENARIOS: dict[str, Scenario] = {scenario.__name__: scenario for scenario in (duplicate_operator_requests,)}
