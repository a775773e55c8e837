"""`pessimist control` trusts no write that it has not read back, and records what the plant applied."""

import asyncio
import copy
import json
import shutil
import time

import pytest
from alliance import create_detached_plant
from asyncua import ua
from asyncua.common.callback import CallbackType
from servers import OpcUaServer

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("stored_value", [65.0, 0.0])
async def test_a_clamped_or_ignored_setpoint_is_never_activated(modbus_site, stored_value):
    site, active_values = modbus_site, []
    site.server.write_filters["write_setpoint"] = lambda _: stored_value
    site.server.write_filters["write_active"] = lambda value: active_values.append(value) or value
    site.start_control(timeout_seconds=4)
    await site.wait_for_poll()
    await site.advance_until(lambda: site.setpoint_writes)
    site.is_enabled = False
    row = await site.finish_step()
    assert active_values == [False]
    expected = f"was written, but {stored_value} is stored"
    assert expected in site.read_output() and expected in row["pessimist_reason"]
    assert (row["pessimist_status"], row["pessimist_active"]) == ("declined", "0")


async def test_a_clamped_setpoint_ends_control_without_waiting_for_the_timeout(modbus_site):
    site = modbus_site
    site.start_control(timeout_seconds=3600)
    await site.advance_until_active()
    site.server.write_filters["write_setpoint"] = lambda _: 65.0
    await site.finish_step()
    assert not site.outputs["write_active"] and "but 65.0 is stored" in site.read_output()


async def test_the_status_good_clamped_is_a_failure(opc_ua_site):
    site = opc_ua_site

    async def report_clamp(event, _):
        if event.request_params.NodesToWrite[0].NodeId.Identifier == "write_setpoint":
            event.response_params[0] = ua.StatusCode(ua.StatusCodes.GoodClamped)

    site.server.server.iserver.callback_service.addListener(CallbackType.PostWrite, report_clamp, priority=1)
    site.start_control()
    await site.advance_until(lambda: site.setpoint_writes)
    assert not site.outputs["write_active"] and "clamped" in site.read_output()


async def test_a_write_that_appears_after_a_delay_is_confirmed(modbus_site):
    site = modbus_site

    def store_later(value):
        asyncio.get_running_loop().call_later(0.05, site.server.values.update, {"write_setpoint": value})
        return site.server.values.get("write_setpoint", 0)

    site.server.write_filters["write_setpoint"] = store_later
    site.start_control()
    await site.wait_for_poll()
    if not site.setpoint_writes:
        await site.advance_until_active()
    assert site.outputs["write_active"] and site.server.values["write_setpoint"] > 0


async def test_an_output_that_changes_later_returns_control(site):
    site.start_control()
    for name, value, cause in [
        ("write_setpoint", 65.0, "but 65.0 is stored"),
        ("setpoint", 65.0, "the setpoint in force, 65, is outside this step's limits"),
    ]:
        await site.advance_until_active()
        await site.server.set_value(name, value)
        await site.wait_for_poll()
        assert not site.outputs["write_active"] and cause in site.read_output()
    site.outputs["write_active"] = True
    await site.server.set_value("write_active", True)
    await site.wait_for_poll()
    assert not site.outputs["write_active"]


async def test_the_heartbeat_stops_while_active_cannot_be_cleared(modbus_site):
    site = modbus_site
    site.start_control(timeout_seconds=2)
    await site.advance_until_active()
    site.server.write_filters["write_active"] = lambda _: site.write_counts.clear() or True
    await site.server.set_value("enable", False)
    await site.wait_for_output("cannot write active: 0.0 was written, but 1.0 is stored")
    site.server.write_filters["write_active"] = lambda _: True
    await site.wait_until(lambda: site.write_counts["write_active"] >= 3, "another connection")
    assert not site.write_counts["write_heartbeat"]


@pytest.mark.parametrize(("type_name", "max_value"), [("Boolean", True), ("Byte", 255), ("UInt32", 32767)])
async def test_the_heartbeat_wraps_within_its_node_type(alliance, tmp_path, type_name, max_value):
    site = create_detached_plant(alliance, tmp_path, OpcUaServer)
    site.server.types["write_heartbeat"] = ua.VariantType[type_name]
    values = []
    site.server.handle_write = lambda name, value: values.extend([value] * (name == "write_heartbeat"))
    async with site:
        await site.server.set_value("write_heartbeat", type(max_value)(max_value - 1))
        site.start_control()
        await site.wait_until(lambda: len(values) >= 3, "three heartbeats")
    assert values[:3] == [max_value, 0, 1] and site.server.login_count == 1


async def test_a_heartbeat_in_a_coil_alternates(modbus_site):
    site, values = modbus_site, []
    site.server.COILS = [*site.server.COILS, "write_heartbeat"]
    site.server.write_filters["write_heartbeat"] = lambda value: values.append(value) or value
    site.start_control()
    await site.advance_until_active()
    assert values[:4] == [True, False, True, False] and len(site.server.client_writers) == 1


async def test_a_second_service_writes_nothing_until_the_first_has_stopped(modbus_site, tmp_path_factory):
    site = modbus_site
    site.start_control()
    await site.advance_until_active()
    clone = copy.copy(site)
    clone.directory = shutil.copytree(site.directory, tmp_path_factory.mktemp("clone"), dirs_exist_ok=True)
    # The first service must write within two of these intervals, also across a garbage collection in this process.
    clone.poll_seconds = 1
    site.write_counts.clear()
    clone.start_control(timeout_seconds=5)
    try:
        await clone.wait_for_output("another client writes the heartbeat")
        assert set(site.write_counts) == {"write_heartbeat"} and "another client" not in site.read_output()
        site.kill_control()
        await clone.wait_until(lambda: not site.outputs["write_active"], "the takeover")
        await clone.advance_until_active()
    finally:
        clone.kill_control()


async def test_another_clients_heartbeat_does_not_confirm_the_setpoints(modbus_site):
    site = modbus_site
    site.start_control()
    await site.advance_until_active()

    async def change_heartbeat_between_polls(frame, forward_frame):
        if frame[site.server.FUNCTION_CODE_INDEX] == site.server.READ_COILS:
            site.server.values["write_heartbeat"] += 1
        return await forward_frame(frame)

    site.server.handle_frame = change_heartbeat_between_polls
    await site.wait_for_output("another client writes the heartbeat")
    assert not site.outputs["write_active"]


async def test_a_fallback_within_a_step_is_recorded_with_the_mean_setpoint(modbus_site):
    site = modbus_site
    site.start_control()
    await site.advance_until_active()
    written = site.outputs["write_setpoint"]
    await site.server.set_value("setpoint", written)
    await site.set_elapsed_share(0.75)
    await site.server.set_value("enable", False)
    row = await site.finish_step()
    assert abs(site.plant.setpoint - written) > 0.1
    assert float(row["setpoint"]) == pytest.approx(0.75 * written + 0.25 * site.plant.setpoint)
    assert (row["pessimist_reason"], row["pessimist_active"]) == ("fallback: control.enable is not 1", "1")


async def test_a_step_with_a_fallback_at_an_unknown_time_has_no_recorded_setpoint(modbus_site):
    site = modbus_site
    site.start_control()
    await site.advance_until_active()
    await site.set_elapsed_share(0.5)
    site.server.client_writers[-1].close()
    await site.wait_for_output("the server closed the connection")
    row = await site.finish_step()
    assert (row["setpoint"], row["pessimist_reason"]) == ("unavailable", "fallback: the server closed the connection")

    await site.advance_until_active()
    site.kill_control()
    site.start_control()
    await site.wait_until(lambda: not site.outputs["write_active"], "the restart")
    row = await site.finish_step()
    assert (row["setpoint"], row["pessimist_reason"]) == ("unavailable", "fallback: the service restarted")


def list_advised_steps(site):
    """Returns the steps whose advice the journal charges."""
    _, *records = map(json.loads, (site.directory / "data/released/policy.supervisor.json").read_text().splitlines())
    advised = {record["step"] for record in records if any("advice" in event for event in record["events"])}
    assert advised
    return advised - {record["step"] for record in records if "revocation" in record["events"]}


async def test_steps_whose_write_failed_do_not_count_as_advised(modbus_site):
    site = modbus_site
    site.server.write_filters["write_setpoint"] = lambda _: 65.0
    site.set_clock_offset(round(site.plant.clock - time.time()))
    site.start_control(timeout_seconds=4)
    await site.wait_for_poll()
    await site.advance_until(lambda: site.setpoint_writes)
    await site.finish_step()
    await site.stop_control()
    assert {row["pessimist_active"] for row in site.read_recorded_rows()} == {"0"}
    assert not list_advised_steps(site)


@pytest.mark.parametrize("is_active_written", [False, True])
async def test_an_unanswered_write_counts_as_advised_only_if_active_may_be_set(modbus_site, is_active_written):
    site, server, close_count = modbus_site, modbus_site.server, 0

    async def close_after_write(frame, forward_frame):
        nonlocal close_count
        write_count = len(site.setpoint_writes)
        response = await forward_frame(frame)
        if site.outputs.get("write_active") if is_active_written else len(site.setpoint_writes) > write_count:
            close_count += 1
            site.outputs["write_active"] = server.values["write_active"] = False
            raise ConnectionError
        return response

    server.handle_frame = close_after_write
    site.set_clock_offset(round(site.plant.clock - time.time()))
    site.start_control()
    await site.wait_for_poll()
    await site.advance_until(lambda: close_count)
    row = await site.finish_step()
    await site.stop_control()
    expected = ("1", "fallback") if is_active_written else ("0", "inactive")
    assert (row["pessimist_active"], row["pessimist_reason"].split(":")[0]) == expected
    assert bool(list_advised_steps(site)) == is_active_written
