"""`control` follows a task that the agent installs, without a restart."""

import shutil

import pytest
from alliance import create_detached_plant
from heating_plant import STEPS_PER_DAY, TASK
from servers import ModbusServer

pytestmark = pytest.mark.anyio


async def test_control_follows_the_installed_task_and_waits_for_a_config_that_fits_it(alliance, tmp_path):
    async def wait_for_output(text):
        await site.wait_until(lambda: text in site.read_output(), text)

    async def run_day():
        site.setpoint_writes.clear()
        for _ in range(STEPS_PER_DAY):
            await site.advance_step()

    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        task_path = tmp_path / "data/released/task.toml"
        task_path.write_text(TASK.replace("discount = 0.9", "discount = 0.8"))
        site.start_control()
        await run_day()
        assert not site.setpoint_writes

        task_path.write_text(TASK.replace("observations = [", 'observations = [{ name = "wind", min = 0, max = 9 },'))
        await wait_for_output("wind")
        assert site.process.poll() is None and not site.outputs["write_active"]

        shutil.copy(alliance.root / "first-release/task.toml", task_path)
        await site.wait_until(lambda: site.read_output().count(" started") == 2, "the start under the first task")
        await run_day()
        assert site.setpoint_writes and site.process.poll() is None


async def test_the_installed_task_replaces_a_given_one_with_the_same_hash(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        task_path = tmp_path / "data/released/task.toml"
        shutil.copy(task_path, tmp_path / "given.toml")
        site.start_control(arguments=["--task", tmp_path / "given.toml"])
        await site.wait_until(lambda: " started" in site.read_output(), "the start")
        task_path.write_text('columns.timestamp = "time"\n' + task_path.read_text())
        await site.wait_until(lambda: "the task has changed" in site.read_output(), "the change")


async def test_a_task_change_applies_no_edited_mode(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        site.start_control(mode="shadow")
        await site.wait_for_output("connected; waiting")
        config_path, task_path = tmp_path / "control.toml", tmp_path / "data/released/task.toml"
        config_path.write_text(config_path.read_text().replace('mode = "shadow"', 'mode = "control"'))
        task_path.write_text('columns.timestamp = "time"\n' + task_path.read_text())
        await site.wait_until(lambda: site.read_output().count("connected; waiting") >= 2, "the second start")
        assert not site.write_counts


async def test_a_task_change_accepts_no_truncated_config(alliance, tmp_path):
    def is_restarted():
        return site.read_output().count(" started") >= 2

    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        format_config = site.format_config
        site.format_config = lambda *arguments: format_config(*arguments) + "\n[limits.pump_capacity]\nmax = 1.1\n"
        site.start_control()
        await site.wait_for_output("connected; waiting")
        config_path, task_path = tmp_path / "control.toml", tmp_path / "data/released/task.toml"
        config = config_path.read_text()
        config_path.write_text(config.removesuffix("max = 1.1\n"))
        task_path.write_text('columns.timestamp = "time"\n' + task_path.read_text())
        await site.wait_until(lambda: "until this is corrected" in site.read_output() or is_restarted(), "the change")
        assert not is_restarted() and "the end of the file is missing" in site.read_output()
        config_path.write_text(config)
        await site.wait_until(is_restarted, "the second start")


async def test_a_task_change_accepts_the_config_after_an_undone_edit(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusServer) as site:
        format_config = site.format_config
        site.format_config = lambda *arguments: format_config(*arguments) + "\n[limits.pump_capacity]\nmax = 1.1\n"
        site.start_control()
        await site.wait_for_output("connected; waiting")
        config_path, task_path = tmp_path / "control.toml", tmp_path / "data/released/task.toml"
        config = config_path.read_text()
        # Neither the running service nor the next one accepts a minimum above the maximum.
        config_path.write_text(config + "min = 5\n")
        task_path.write_text('columns.timestamp = "time"\n' + task_path.read_text())
        await site.wait_for_output("until this is corrected")
        config_path.write_text(config)
        await site.wait_until(lambda: site.read_output().count(" started") >= 2, "the second start")
