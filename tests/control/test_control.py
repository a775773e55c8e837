"""`pessimist control` between a simulated plant, the agent and a cluster."""

import asyncio
import copy
import json
import signal
import time

import pytest
from alliance import SITE_CONFIG, create_detached_plant
from asyncua import ua
from controlled_plant import ControlledPlant
from heating_plant import STEPS_PER_DAY, format_time
from servers import ModbusServer, OpcUaServer

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize(("name", "server_type"), [("north", OpcUaServer), ("south", ModbusServer)])
async def test_the_cost_falls_over_several_nights_and_releases_reach_the_plant(alliance, name, server_type):
    plant = alliance.plants[name]
    twin = copy.deepcopy(plant)
    async with ControlledPlant(alliance.binary, alliance.root / name, plant, server_type) as site:
        site.start_control()
        cost = own_cost = 0.0
        transition_counts = []
        for _ in range(3):
            for _ in range(7 * STEPS_PER_DAY):
                cost += await site.advance_step()
                own_cost += twin.advance_step(None)
            await asyncio.to_thread(alliance.run_night, 4)
            transition_counts.append(alliance.get_site(name)["health"]["transition_count"])
        print(f"cost change: {cost / own_cost - 1:+.1%}")
        assert cost < 0.99 * own_cost
        assert transition_counts[2] - transition_counts[0] >= 14 * STEPS_PER_DAY - 2

        alliance.run_command("releases", "withdraw")
        policy_path = site.directory / "data/released/policy.onnx"
        await site.wait_until(lambda: not policy_path.exists(), "the withdrawal")
        for _ in range(3):
            await site.advance_step()
            assert not site.outputs["write_active"]
        alliance.run_command("releases", "rollback")
        await asyncio.to_thread(alliance.wait_for_release)
        await site.advance_until_active()
        await site.check_writes()


async def test_the_default_mode_records_the_plants_log_and_writes_nothing(site):
    expected_rows = copy.deepcopy(site.plant).generate_log(day_count=1)[:5]
    site.start_control(mode=None)
    pending_path = site.directory / "data/control/pending-row.json"
    for _ in range(6):
        await site.wait_until(
            lambda: pending_path.exists() and format_time(site.plant.clock) in pending_path.read_text(), "a row"
        )
        await site.advance_step(is_heartbeat_alive=False)
    for row, expected in zip(site.read_recorded_rows()[:5], expected_rows, strict=True):
        assert row["timestamp"] == expected.pop("timestamp")
        assert {name: float(row[name]) for name in expected} == pytest.approx(expected)
    assert not site.write_counts


async def test_advice_mode_writes_only_the_advice_tags(site):
    site.start_control(mode="advice")
    for _ in range(5):
        await site.wait_for_poll("advice")
        await site.advance_step(is_heartbeat_alive=False)
    assert set(site.write_counts) == {"advice_setpoint", "advice_active", "advice_heartbeat"}


async def test_each_detected_fault_returns_control_within_the_step(site):
    site.start_control()
    for inject_fault, cause in [
        (lambda: site.server.set_bad_quality("outdoor"), "outdoor"),
        (lambda: site.server.set_value("supply", float("nan")), "supply"),
        (lambda: site.server.set_value("flow", 1.3), "pump_capacity"),
        (lambda: site.server.set_value("enable", False), "control.enable"),
    ]:
        await site.advance_until_active()
        await inject_fault()
        await site.wait_for_poll()
        assert not site.outputs["write_active"], cause
        assert cause in site.read_output().splitlines()[-1]

    site.is_enabled = False
    write_count = site.write_counts["write_setpoint"]
    for _ in range(3):
        await site.advance_step()
    assert site.write_counts["write_setpoint"] == write_count
    site.is_enabled = True

    await site.advance_until_active()
    await site.server.set_writable("write_setpoint", False)

    def is_stored_setpoint_outdated():
        """A rejected write of the value that the tag already holds is no fault."""
        cells = json.loads((site.directory / "data/control/pending-row.json").read_text())["cells"]
        advice = cells["pessimist_advice_setpoint"]
        return advice and abs(float(advice) - site.outputs["write_setpoint"]) > site.server.SETPOINT_RESOLUTION / 2

    for _ in range(3):
        await site.advance_until(is_stored_setpoint_outdated)
        assert not site.outputs["write_active"]
    assert "cannot write setpoint" in site.read_output()
    await site.server.set_writable("write_setpoint", True)
    await site.advance_until_active()
    await site.check_writes()


async def test_a_restart_or_a_new_connection_never_confirms_an_old_setpoint(site):
    site.start_control()
    await site.advance_until_active()
    site.kill_control()
    await asyncio.sleep(0.1)
    await site.advance_step(is_heartbeat_alive=False)
    site.write_counts.clear()
    site.outputs.clear()
    site.start_control()
    await site.wait_for_poll()
    assert list(site.write_counts)[:2] == ["write_active", "write_heartbeat"]

    await site.advance_until_active()
    await site.server.stop_server()
    await site.wait_for_output("cannot connect")
    await site.server.start_server()
    await site.publish_values()
    await site.wait_for_poll()
    assert not site.outputs["write_active"]
    await site.advance_until_active()
    await site.check_writes()

    await site.advance_until_active()
    await site.stop_control()
    assert (site.process.returncode, site.outputs["write_active"]) == (0, False)


async def test_a_stopped_plant_clock_returns_control(site):
    site.start_control(timeout_seconds=3)
    await site.advance_until_active()
    await site.wait_for_output("all values are stale")
    assert not site.outputs["write_active"]
    await site.advance_until_active()


async def test_a_violation_between_steps_starts_the_hold_off(site):
    site.start_control()
    await site.advance_until_active()
    await site.server.set_value("flow", 1.3)
    await site.wait_for_poll()
    await site.publish_values()
    for _ in range(12):
        await site.advance_step()
        await site.wait_for_poll()
        assert not site.outputs["write_active"]
    assert "pump_capacity is 1.3" in site.read_recorded_rows()[-1]["pessimist_reason"]


@pytest.mark.parametrize("restart_step", [0, 2])
async def test_a_restart_does_not_end_the_fallback_period(modbus_site, restart_step):
    site = modbus_site
    site.start_control()
    await site.advance_until_active()
    await site.server.set_value("flow", 1.3)
    await site.wait_for_poll()
    await site.publish_values()
    for step in range(12):
        if step == restart_step:
            site.kill_control()
            site.start_control()
        await site.finish_step()
        assert not site.outputs["write_active"]


async def test_a_paused_process_does_not_confirm_its_old_setpoint(opc_ua_site):
    site = opc_ua_site
    site.start_control(timeout_seconds=3)
    await site.advance_until_active()
    site.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(4)
    await site.server.set_value("clock", site.plant.clock + 4)
    site.process.send_signal(signal.SIGCONT)
    await site.wait_for_poll()
    assert not site.outputs["write_active"]


async def test_a_ramp_below_the_tags_resolution_does_not_freeze_the_setpoint(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        (tmp_path / "site.toml").write_text(SITE_CONFIG + "limits.setpoint.ramp_per_hour = 0.16\n")
        site.start_control()
        for _ in range(STEPS_PER_DAY):
            await site.advance_step()
            assert not site.outputs["write_active"]
        assert "resolution of 0.1" in site.read_output()


async def test_a_plant_clock_in_local_time_is_refused(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        site.is_accelerated = False
        await site.server.set_value("clock", int(time.time()) + 3600)
        site.start_control()
        await site.wait_for_poll()
        assert "s from this machine's" in site.read_output()
        assert not (tmp_path / "data/control/pending-row.json").exists()
        await site.server.set_value("clock", int(time.time()))
        await site.wait_for_poll()
        assert "control.clock" not in site.read_output().splitlines()[-1]


async def test_import_does_not_hold_a_value_through_recorded_bad_readings(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        (tmp_path / "site.toml").write_text('data_directory = "data"\nformat.hold_seconds = 86400\n')
        site.start_control()
        for step in range(6):
            await site.wait_for_poll()
            site.plant.advance_step(None)
            if step == 1:
                site.plant.values["outdoor"] = None
            await site.publish_values()
        await site.wait_for_poll()
    task_path = tmp_path / "data/released/task.toml"
    result = alliance.run_process("check-log", task_path, "--config", tmp_path / "site.toml", "--json")
    assert json.loads(result.stdout)["transition_count"] == 3


async def test_the_shared_policy_never_controls_a_plant(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        version = json.loads((tmp_path / "data/released/release.json").read_text())["version"]
        alliance.run_command("versions", "export", str(version), tmp_path / "data/released/policy.onnx")
        site.start_control()
        for _ in range(STEPS_PER_DAY):
            await site.advance_step()
        assert not site.setpoint_writes and "not the shared policy" in site.read_output()


async def test_a_certificate_chain_is_named_as_the_cause(opc_ua_site):
    site = opc_ua_site
    for endpoint in site.server.server.iserver.endpoints:
        endpoint.ServerCertificate *= 2
    site.start_control()
    await site.wait_for_output("own controller acts")
    assert "certificate chain" in site.read_output()


async def test_an_old_timestamp_returns_control(opc_ua_site):
    site = opc_ua_site
    site.start_control()
    await site.advance_until_active()
    await site.server.set_value("outdoor", site.plant.values["outdoor"], age_days=1)
    await site.wait_for_output("outdoor: the value is stale")
    assert not site.outputs["write_active"]


async def test_opc_ua_needs_encryption_the_pinned_certificate_and_the_password(opc_ua_site):
    site, policies = opc_ua_site, ua.SecurityPolicyType
    for policy, certificate_name, expected in [
        (policies.Basic256Sha256_Sign, "server", "no SignAndEncrypt endpoint"),
        (policies.Basic256Sha256_SignAndEncrypt, "other", "is not the one in control.opc_ua.server_certificate"),
    ]:
        await site.server.stop_server()
        site.server.security_policy = policy
        await site.server.start_server(certificate_name)
        site.start_control()
        await site.wait_for_output(expected)
        site.kill_control()
    assert site.server.login_count == 0

    await site.server.stop_server()
    site.server.security_policy = policies.Aes256Sha256RsaPss_SignAndEncrypt
    await site.server.start_server()
    password_path = site.directory / "password"
    password = password_path.read_bytes()
    password_path.write_text("wrong")
    site.start_control()
    await site.wait_for_output("BadUserAccessDenied")
    assert not site.write_counts
    password_path.write_bytes(password)
    await site.wait_for_poll()
    assert (site.directory / "data/control/opc-ua/private/private.pem").stat().st_mode & 0o077 == 0


async def test_opc_ua_connects_after_a_failed_write_of_the_trusted_certificate(opc_ua_site):
    site = opc_ua_site
    site.start_control()
    await site.wait_for_poll()
    site.kill_control()
    [path] = (site.directory / "data/control/opc-ua/trusted").iterdir()
    certificate = path.read_bytes()
    path.write_bytes(b"")
    site.start_control()
    await site.wait_for_poll()
    assert path.read_bytes() == certificate


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("\nactive = { coil = 1 }", "\nactive = { coil = 0 }", "control.write.active overlaps control.enable"),
        ("\nenable = ", "\n# ", "needs [control.write] and control.enable"),
        ("\nflow = ", "\n# ", 'control.read lacks ["flow"]'),
        ("setpoints.setpoint", "setpoints.supply", 'but the plant\'s are ["setpoint"]'),
        ("poll_seconds = 0.002", "poll_seconds = nan", "control.poll_seconds must be between"),
        ("unit_id", "unit", "unknown field `unit`"),
    ],
)
def test_an_unsafe_config_is_refused_before_connecting(alliance, tmp_path, old, new, expected):
    site = create_detached_plant(alliance, tmp_path, ModbusServer)
    (tmp_path / "site.toml").write_text(SITE_CONFIG + site.format_config("control", 10).replace(old, new))
    result = alliance.run_process("control", "--config", tmp_path / "site.toml")
    assert result.returncode == 1 and expected in result.stderr, result.stderr
