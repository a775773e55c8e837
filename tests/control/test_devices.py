"""`pessimist control` works within the restrictions of real servers and gateways."""

import asyncio

import pytest
from asyncua import ua
from asyncua.common.connection import SecureConnection
from asyncua.common.utils import ServiceError
from asyncua.server.internal_session import InternalSession

from tools.harness.https import TIMEOUT_SECONDS

pytestmark = pytest.mark.anyio
ILLEGAL_FUNCTION, ILLEGAL_VALUE = 1, 3


@pytest.mark.parametrize(("code", "settings"), [(ILLEGAL_FUNCTION, ""), (ILLEGAL_VALUE, "write_multiple = true")])
async def test_a_device_without_single_writes_is_controlled(modbus_site, code, settings):
    server = modbus_site.server

    async def refuse_single_writes(frame, forward_frame):
        is_single = frame[server.FUNCTION_CODE_INDEX] in (server.WRITE_COIL, server.WRITE_REGISTER)
        return server.format_exception(frame, code) if is_single else await forward_frame(frame)

    server.handle_frame, server.extra_settings = refuse_single_writes, settings
    modbus_site.start_control()
    await modbus_site.advance_until_active()
    assert len(server.client_writers) == 1


async def test_a_rejected_write_of_the_stored_value_succeeds(modbus_site):
    server = modbus_site.server

    async def refuse_unchanged_active(frame, forward_frame):
        is_write = frame[server.FUNCTION_CODE_INDEX] == server.WRITE_COIL
        if is_write and bool(frame[-2]) == server.values["write_active"]:
            return server.format_exception(frame, ILLEGAL_VALUE)
        return await forward_frame(frame)

    server.store_write("write_active", False)
    server.handle_frame = refuse_unchanged_active
    modbus_site.start_control()
    await modbus_site.advance_until_active()
    await modbus_site.finish_step()
    assert len(server.client_writers) == 1 and "cannot write" not in modbus_site.read_output()


@pytest.mark.parametrize("is_configured", [False, True])
async def test_a_gateway_that_drops_early_requests_gets_delays(modbus_site, is_configured):
    site, server, loop = modbus_site, modbus_site.server, asyncio.get_running_loop()
    response_time = 0

    async def drop_early_requests(frame, forward_frame):
        nonlocal response_time
        if loop.time() < max(server.connect_time + 0.1, response_time + 0.02):
            return b""
        response = await forward_frame(frame)
        response_time = loop.time()
        return response

    server.handle_frame = drop_early_requests
    server.extra_settings = "connect_delay_seconds = 3\nrequest_delay_seconds = 0.025" * is_configured
    # Only the search for the delays needs timeouts.
    site.start_control(timeout_seconds=TIMEOUT_SECONDS if is_configured else 1.5)
    await site.wait_for_poll()
    assert (len(server.client_writers) == 1) == is_configured


async def test_a_request_delay_that_makes_each_heartbeat_late_is_reset(modbus_site):
    site, server, loop = modbus_site, modbus_site.server, asyncio.get_running_loop()
    start_time = loop.time()

    async def drop_second_request(frame, forward_frame):
        # A constant clock is stale after `timeout_seconds`, so any further timeout would prevent the step.
        await server.set_value("clock", site.plant.clock + int(loop.time() - start_time))
        is_dropped = "request_delay_seconds = 0.128" not in site.read_output() and frame[1] == 1
        return b"" if is_dropped else await forward_frame(frame)

    # A poll's 9 reads take 1.15 s, and 1.41 s with the heartbeat's write and read-back.
    server.handle_frame = drop_second_request
    site.start_control(timeout_seconds=1.3)
    await site.wait_until((site.directory / "data/control/pending-row.json").exists, "a recorded step")


async def test_a_point_can_have_its_own_unit_id(modbus_site):
    site, server = modbus_site, modbus_site.server

    async def serve_meter(frame, forward_frame):
        if frame[server.UNIT_ID_INDEX] != 9:
            return await forward_frame(frame)
        return frame[:4] + bytes([0, 5, 9, 3, 2]) + (-7).to_bytes(2, "big", signed=True)

    server.handle_frame = serve_meter
    # The heartbeat's address is no overlap in another unit.
    meter_point = server.format_point("write_heartbeat").replace('"u16"', '"i16", unit_id = 9')
    site.config_edits[server.format_point("reward")] = meter_point
    site.start_control()
    assert (await site.finish_step())["reward"] == "-7"


async def test_a_read_is_split_at_the_servers_limit(opc_ua_site, monkeypatch):
    read_nodes = InternalSession.read

    async def read_few_nodes(session, parameters):
        if len(parameters.NodesToRead) > 2:
            raise ServiceError(ua.StatusCodes.BadTooManyOperations)
        return await read_nodes(session, parameters)

    monkeypatch.setattr(InternalSession, "read", read_few_nodes)
    opc_ua_site.start_control()
    expected = {name: opc_ua_site.plant.values[name] for name in ("outdoor", "supply", "flow")}
    row = await opc_ua_site.finish_step()
    assert {name: float(row[name]) for name in expected} == expected and opc_ua_site.server.login_count == 1


async def test_the_session_limit_is_named_and_retried_without_backoff(opc_ua_site, monkeypatch):
    create_session, refusal_count = InternalSession.create_session, 0

    async def refuse_first_sessions(*arguments, **options):
        nonlocal refusal_count
        if (refusal_count := refusal_count + 1) <= 10:
            raise ServiceError(ua.StatusCodes.BadTooManySessions)
        return await create_session(*arguments, **options)

    monkeypatch.setattr(InternalSession, "create_session", refuse_first_sessions)
    opc_ua_site.start_control()
    await opc_ua_site.wait_for_poll()
    assert "BadTooManySessions; it has reached its session limit" in opc_ua_site.read_output()


@pytest.mark.parametrize("offset_seconds", [-7200, 7200])
async def test_the_token_is_renewed_on_time_despite_clock_skew(opc_ua_site, monkeypatch, offset_seconds):
    site, open_channel, renewal_times = opc_ua_site, SecureConnection.open, []

    def issue_short_token(connection, parameters, server):
        parameters.RequestedLifetime = 1000
        if parameters.RequestType == ua.SecurityTokenRequestType.Renew:
            renewal_times.append(asyncio.get_running_loop().time())
        return open_channel(connection, parameters, server)

    monkeypatch.setattr(SecureConnection, "open", issue_short_token)
    site.set_clock_offset(offset_seconds)
    site.start_control()
    await site.wait_until(lambda: len(renewal_times) >= 3, "three renewals")
    assert renewal_times[2] - renewal_times[0] > 1
    await site.advance_until_active()
    assert site.server.login_count == 1 and "stale" not in site.read_output()
    await site.server.set_value("outdoor", site.plant.values["outdoor"], age_days=0.05)
    await site.wait_for_output("outdoor: the value is stale")
    await site.stop_control()


async def test_a_namespace_index_with_another_uri_is_refused_also_after_a_restart(opc_ua_site):
    site = opc_ua_site
    site.config_edits[f"nsu={site.server.NAMESPACE}"] = "ns=2"
    site.start_control()
    await site.advance_until_active()
    await site.server.stop_server()
    site.server.namespaces.insert(0, "urn:example:other-loop")
    await site.wait_for_output("cannot connect")
    site.write_counts.clear()
    await site.server.start_server()
    await site.publish_values()
    for _ in range(2):
        await site.wait_for_output(f"ns=2 was {site.server.NAMESPACE} and is now urn:example:other-loop")
        await site.stop_control()
        (site.directory / "control.log").unlink()
        site.start_control()
    assert not site.write_counts
