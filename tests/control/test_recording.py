"""A recorded row holds what was in force during its own step."""

import time

import pytest
from heating_plant import STEP_SECONDS

pytestmark = pytest.mark.anyio


async def test_a_setpoint_that_changes_at_the_start_of_a_step_stays_out_of_the_previous_row(modbus_site):
    site = modbus_site
    site.start_control(mode="advice")
    await site.wait_for_poll("advice")
    expected = site.plant.values["setpoint"]
    for seconds, setpoint in [(STEP_SECONDS // 2, expected), (STEP_SECONDS + 1, expected + 3)]:
        for name, value in [("clock", site.plant.clock + seconds), ("setpoint", setpoint)]:
            await site.server.set_value(name, value)
        await site.wait_for_poll("advice")
    assert float(site.read_recorded_rows()[-1]["setpoint"]) == pytest.approx(expected)


async def test_a_sensor_that_also_gives_the_reward_keeps_its_own_reading(modbus_site):
    site = modbus_site
    site.config_edits["[control]"] = '[format.columns]\nreward = { tag = "flow", scale = -1 }\n[control]'
    site.config_edits[f"\nreward = {site.server.format_point('reward')}"] = ""
    site.start_control()
    for _ in range(5):
        expected = site.plant.values["flow"]
        assert float((await site.finish_step())["flow"]) == pytest.approx(expected)


async def test_a_late_first_poll_is_not_recorded_as_the_start_of_its_step(modbus_site):
    site = modbus_site
    site.start_control()
    await site.advance_until_active()
    site.plant.advance_step(site.outputs["write_setpoint"])
    await site.set_elapsed_share(0.4)
    assert site.outputs["write_active"]
    assert site.read_recorded_rows()[-1]["reward"] == "unavailable"
    late_row = await site.finish_step()
    assert {late_row[tag] for tag in ("outdoor", "supply", "flow", "setpoint")} == {"unavailable"}
    assert "unavailable" not in (await site.finish_step()).values()


async def test_the_start_of_a_step_ends_a_long_poll_interval(modbus_site):
    site = modbus_site
    site.poll_seconds = 10
    await site.server.set_value("clock", site.plant.clock + STEP_SECONDS - 1)
    site.start_control(mode="advice")
    await site.wait_until(lambda: site.write_counts["advice_heartbeat"], "the first poll")
    start_time = time.monotonic()
    await site.wait_for_poll("advice")
    assert time.monotonic() - start_time < 1.5 * site.poll_seconds


async def record_shared_setpoint(site):
    """Returns a row whose setpoint is 71.2 at its step's start and 74.5 afterwards. `supply` reads the same tag."""
    site.config_edits["[control]"] = '[format.columns]\nsupply = "setpoint"\n[control]'
    site.config_edits[f"\nsupply = {site.server.format_point('supply')}"] = ""
    await site.server.set_value("setpoint", 71.2)
    site.start_control(mode="advice")
    await site.wait_for_poll("advice")
    await site.server.set_value("setpoint", 74.5)
    for seconds in (STEP_SECONDS // 2, STEP_SECONDS):
        await site.wait_for_poll("advice")
        await site.server.set_value("clock", site.plant.clock + seconds)
    await site.wait_for_poll("advice")
    return site.read_recorded_rows()[-1]


async def test_a_setpoint_that_is_also_a_sensor_is_recorded_as_its_mean(modbus_site):
    assert float((await record_shared_setpoint(modbus_site))["setpoint"]) == pytest.approx(74.5)


async def test_a_sensor_that_is_also_a_setpoint_keeps_its_own_reading(modbus_site):
    assert float((await record_shared_setpoint(modbus_site))["pessimist_reading_setpoint"]) == pytest.approx(71.2)
