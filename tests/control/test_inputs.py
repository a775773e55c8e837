"""Each bad or stale input returns control to the plant, and is named."""

import shutil
import time

import pytest
from asyncua import ua
from deployment import SITES, write_log
from heating_plant import STEP_SECONDS, TASK, HeatingPlant
from local_night import WAIT_FOR_ALL_SITES

pytestmark = pytest.mark.anyio


def install_metered_policy(alliance, directory, tag):
    """Trains for a task whose reward is an expression of the optional input `tag`."""
    task_directory, released_directory = directory / "task", directory / "data/released"
    (task_directory / "sites").mkdir(parents=True)
    reward = f'inputs = [{{ name = "{tag}", min = -99, max = 0, optional = true }}]\nreward.expression = "{tag}"'
    for parent in (task_directory, released_directory):
        (parent / "task.toml").write_text(TASK + reward)
    for name in SITES:
        rows = HeatingPlant(name).generate_log(day_count=120)
        write_log(task_directory / f"sites/{name}.csv", [row | {tag: row["reward"]} for row in rows])
    options = ["--output", directory / "output", "--rounds", "12", WAIT_FOR_ALL_SITES]
    result = alliance.run_process("local", task_directory, *options)
    assert result.returncode == 0, result.stderr
    shutil.copy(directory / "output/sites/west/policy.onnx", released_directory)


async def test_a_missing_value_marker_or_a_value_out_of_range_returns_control_within_a_poll(modbus_site):
    site = modbus_site
    site.config_edits["[control]"] = "[format]\nmissing_values = [-9.9]\n[control]"
    site.start_control()
    for value, cause in [(-9.9, "outdoor: -9.9 marks a missing reading"), (-3276.8, "outdoor: -3276.8 is outside")]:
        await site.advance_until_active()
        await site.server.set_value("outdoor", value)
        await site.wait_for_poll()
        assert not site.outputs["write_active"] and cause in site.read_output()


@pytest.mark.parametrize("tag", ["reward", "pump_power"])
async def test_an_unreadable_input_of_the_reward_keeps_control_off(alliance, modbus_site, tag):
    site = modbus_site
    if tag != "reward":
        install_metered_policy(alliance, site.directory, tag)
        site.config_edits["\nreward = "] = f"\n{tag} = "
    site.start_control()
    await site.advance_until_active()
    for _ in range(3):
        site.plant.values["reward"] = None
        await site.publish_values()
        await site.wait_for_poll()
        assert not site.outputs["write_active"]
        site.plant.advance_step(None)
    assert f"{tag}: Modbus exception 4" in site.read_output().splitlines()[-1]
    await site.advance_until_active()


async def test_an_unreadable_enable_tag_is_named_with_its_exception(modbus_site):
    modbus_site.config_edits["enable = { coil = 0 }"] = 'enable = { holding = 999, type = "u16" }'
    modbus_site.start_control()
    await modbus_site.wait_for_output("control.enable: Modbus exception 2: Illegal data address")


@pytest.mark.parametrize("name", ["setpoint", "TC101"])
async def test_each_table_takes_the_tasks_name_or_the_logs(modbus_site, name):
    site = modbus_site
    site.config_edits = {
        "[control]": '[format.columns]\nsetpoint = { tag = "TC101" }\n[control]',
        "setpoint = { holding": f"{name} = {{ holding",
    }
    site.start_control()
    await site.advance_until_active()
    assert float((await site.finish_step())["TC101"]) == pytest.approx(site.plant.setpoint)


async def test_a_stale_feed_returns_control_without_a_clock_tag(modbus_site):
    site = modbus_site
    site.config_edits["\nclock = "] = "\n# "
    site.server.extra_settings = "max_age_seconds = 2"
    site.set_clock_offset(site.plant.clock - int(time.time()))
    site.start_control()
    await site.wait_until(lambda: site.outputs.get("write_active"), "the first setpoint")
    await site.wait_for_output("the feed is stale, since no sensor has changed for 2 s")
    assert not site.outputs["write_active"]
    await site.stop_control()


async def test_a_setpoint_and_a_tag_with_its_own_limit_may_have_old_timestamps(opc_ua_site):
    site, node = opc_ua_site, opc_ua_site.server.format_point("outdoor")
    site.config_edits[node] = f"{{ node = {node}, max_age_seconds = 172800 }}"
    site.start_control()
    await site.advance_until_active()
    await site.server.set_value("setpoint", site.plant.setpoint, age_days=100)
    await site.server.set_value("outdoor", site.plant.values["outdoor"], age_days=1)
    await site.wait_for_poll()
    assert site.outputs["write_active"]
    await site.server.set_value("clock", site.plant.clock + STEP_SECONDS)
    await site.wait_for_poll()
    assert float(site.read_recorded_rows()[-1]["setpoint"]) == site.plant.setpoint
    assert "stale" not in site.read_output()
    await site.server.set_value("outdoor", site.plant.values["outdoor"], age_days=3)
    await site.wait_for_output("outdoor: the value is stale")


async def test_a_sensor_with_a_forced_value_returns_control(opc_ua_site):
    site = opc_ua_site
    site.start_control()
    await site.advance_until_active()
    await site.server.set_value("setpoint", site.plant.setpoint, status=ua.StatusCodes.GoodLocalOverride)
    await site.wait_for_poll()
    assert site.outputs["write_active"]
    await site.server.set_value("outdoor", site.plant.values["outdoor"], status=ua.StatusCodes.GoodLocalOverride)
    await site.wait_for_poll()
    assert not site.outputs["write_active"] and "outdoor: the status is GoodLocalOverride" in site.read_output()


async def test_a_server_that_is_not_running_returns_control(opc_ua_site):
    site = opc_ua_site
    state = site.server.server.get_node(ua.NodeId(ua.ObjectIds.Server_ServerStatus_State))
    site.start_control()
    await site.advance_until_active()
    await state.write_value(ua.ServerState.CommunicationFault, ua.VariantType.Int32)
    await site.wait_for_poll()
    for _ in range(3):
        assert not site.outputs["write_active"]
        row = await site.finish_step()
    assert row["outdoor"] == "unavailable" and "the server's state is CommunicationFault" in row["pessimist_reason"]
    await state.write_value(ua.ServerState.Running, ua.VariantType.Int32)
    await site.advance_until_active()


async def test_a_sensor_that_froze_before_a_restart_stays_frozen(modbus_site):
    site, steps_per_phase = modbus_site, 80
    site.start_control()
    for _ in range(steps_per_phase):
        await site.advance_step()
    frozen_value = site.plant.values["supply"]
    for step in range(steps_per_phase):
        await site.wait_for_poll()
        if step == steps_per_phase - 4:
            site.kill_control()
            site.start_control()
        site.plant.advance_step(None)
        site.plant.values["supply"] = frozen_value
        await site.publish_values()
    assert "supply is frozen" in (await site.finish_step())["pessimist_reason"]
