"""The supervisor of `pessimist control` sees the steps in which the policy does not act."""

import pytest
from controlled_plant import ControlledPlant
from heating_plant import MAX_SETPOINT, MIN_SETPOINT, STEPS_PER_DAY

pytestmark = pytest.mark.anyio


async def test_an_operator_who_took_over_with_enable_keeps_control(modbus_site: ControlledPlant) -> None:
    site = modbus_site
    site.start_control()
    await site.advance_until_active()
    site.is_enabled = False
    for step in range(100):
        site.is_enabled = step >= 96
        site.plant.advance_step(round(97 - 0.8 * site.plant.compute_outdoor_temperature(), 1))
        await site.publish_values()
        await site.wait_for_poll()
        assert not site.outputs["write_active"]
    assert "the operator has moved setpoint" in site.read_recorded_rows()[-1]["pessimist_reason"]


async def test_a_value_beyond_the_sensors_range_between_steps_starts_the_fallback(modbus_site: ControlledPlant) -> None:
    site = modbus_site
    site.start_control()
    await site.advance_until_active()
    await site.server.set_value("flow", 3.1)
    await site.wait_for_poll()
    await site.publish_values()
    for _ in range(12):
        await site.finish_step()
        assert not site.outputs["write_active"]


async def test_no_setpoint_violates_a_limit_that_was_edited_after_the_start(modbus_site: ControlledPlant) -> None:
    site, new_minimum = modbus_site, MAX_SETPOINT - 1
    site.start_control()
    await site.advance_until_active()
    path = site.directory / "control.toml"
    assert f"min = {MIN_SETPOINT}" in path.read_text()
    path.write_text(path.read_text().replace(f"min = {MIN_SETPOINT}", f"min = {new_minimum}"))
    await site.finish_step()
    for _ in range(STEPS_PER_DAY):
        await site.finish_step()
        if site.outputs["write_active"] and site.outputs["write_setpoint"] < new_minimum:
            pytest.fail(f"the setpoint {site.outputs['write_setpoint']} is below the limit of {new_minimum}")


async def test_an_edited_config_ends_the_step_and_its_limits_apply_once_it_is_valid(
    modbus_site: ControlledPlant,
) -> None:
    site, path = modbus_site, modbus_site.directory / "control.toml"
    site.start_control()
    await site.advance_until_active()
    text, new_minimum = path.read_text(), site.outputs["write_setpoint"] + 1

    async def replace_config(new_text: str) -> None:
        path.with_suffix(".new").write_text(new_text)
        path.with_suffix(".new").replace(path)
        await site.wait_for_poll()

    await replace_config("# A comment changes no limit.\n" + text)
    assert site.outputs["write_active"]
    edited_text = text.replace(f"min = {MIN_SETPOINT}", f"min = {new_minimum}")
    await replace_config(edited_text)
    assert not site.outputs["write_active"] and "the limits were edited" in site.read_output()
    await replace_config(edited_text.replace("[limits]", "[limit]"))
    await site.finish_step()
    assert "unknown field `limit`" in (await site.finish_step())["pessimist_reason"]
    await replace_config(edited_text)
    await site.advance_until_active()
    assert site.outputs["write_setpoint"] >= new_minimum
