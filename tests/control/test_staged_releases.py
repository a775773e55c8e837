"""Candidates at a pilot whose `pessimist control` drives a plant over OPC UA."""

import asyncio
import json
import re

import pytest
from alliance import SITE_CONFIG, Alliance
from controlled_plant import ControlledPlant
from deployment import SITES, write_log
from heating_plant import LIMITS, STEP_SECONDS, STEPS_PER_DAY, TASK, HeatingPlant
from local_night import WAIT_FOR_ALL_SITES
from servers import OpcUaServer

from tools.harness.cluster import wait_until

pytestmark = pytest.mark.anyio

PILOT, OTHER_SITE = "west", "north"
REQUIRED_STEP_COUNT = 6


def get_status(alliance):
    return alliance.run_command("status")


def read_installed(alliance, name):
    path = alliance.root / name / "data/released/release.json"
    return json.loads(path.read_text()) if path.exists() else {}


async def wait_for(get_value, description):
    """Keeps the plant's server responsive."""
    return await asyncio.to_thread(wait_until, get_value, description)


async def wait_for_release(alliance, name, number):
    await wait_for(lambda: read_installed(alliance, name).get("release") == number, f"release {number} at {name}")


async def wait_for_pilot_state(alliance, text):
    def has_state():
        return any(text in state for _, state in get_status(alliance)["candidate_assessment"]["waiting_pilots"])

    await wait_for(has_state, text)


async def stage_version(alliance, site, version):
    candidate = alliance.run_command("releases", "create", version)["candidate"]
    await wait_for_release(alliance, PILOT, candidate["release"])
    site.start_control()
    await site.advance_until_active()
    return candidate


async def wait_for_rollback(alliance, candidate, fleet_release, cause):
    await wait_for(lambda: get_status(alliance)["candidate"] is None, "the rollback")
    status = get_status(alliance)
    assert status["state"]["hold_reason"] == "rollback"
    assert status["release"]["version"] == fleet_release["version"] != candidate["version"]
    assert f"site {PILOT} reports that {cause}" in status["last_change"]["description"]
    await wait_for_release(alliance, PILOT, status["release"]["release"])


@pytest.fixture
def alliance(binary, tmp_path):
    """Its first night has gone to the pilot alone."""
    with Alliance(binary, tmp_path) as alliance:
        (tmp_path / "task/task.toml").write_text(TASK)
        alliance.settings, alliance.plants = {}, {name: HeatingPlant(name) for name in SITES}
        alliance.start_cluster()
        for name, plant in alliance.plants.items():
            alliance.invite_site(name, SITE_CONFIG + LIMITS)
            write_log(tmp_path / name / "logs/log.csv", plant.generate_log(day_count=120))
            alliance.enrol_site(name).check_returncode()
            alliance.start_agent(name)
        alliance.run_command("sites", "tag", PILOT, "--add", "pilot")
        duration = f"{REQUIRED_STEP_COUNT * STEP_SECONDS}s"
        alliance.run_command("releases", "configure", "--first", "pilot", "--promote-after", duration)
        assert alliance.start_run(12, "--wait", WAIT_FOR_ALL_SITES)["release_outcome"] == "staged"
        yield alliance


async def test_time_in_control_promotes_and_a_loss_or_more_violations_roll_back(alliance):
    await wait_for_release(alliance, PILOT, 1)
    plant = alliance.plants[PILOT]
    async with ControlledPlant(alliance.binary, alliance.root / PILOT, plant, OpcUaServer) as site:
        site.poll_seconds = 0.02
        site.start_control("advice")
        while site.write_counts["advice_setpoint"] <= 2 * REQUIRED_STEP_COUNT:
            await site.wait_for_poll("advice")
            await site.advance_step(is_heartbeat_alive=False)
        await asyncio.to_thread(alliance.wait_for_health, PILOT, "mode", lambda mode: mode == "advice")
        await site.stop_control()

        site.is_enabled = False
        await site.publish_values()
        site.start_control()
        for _ in range(2 * REQUIRED_STEP_COUNT):
            await site.advance_step()
        await wait_for_pilot_state(alliance, "in control for 0s")
        assert read_installed(alliance, OTHER_SITE) == {}
        await wait_for(
            lambda: re.search(rf"{PILOT} +pilot +1 +[\d.]+ +- +control", alliance.run_process("status").stdout),
            "the row",
        )

        # The next leader gets the evidence from the pilot.
        leader = get_status(alliance)["leader"]
        alliance.kill_process(leader)
        site.is_enabled = True
        # The step before a baseline block does not count.
        for _ in range(REQUIRED_STEP_COUNT + 2):
            await site.advance_until_active()
        await wait_for_release(alliance, OTHER_SITE, 2)
        await site.stop_control()
        alliance.start_node(leader)
        fleet_release = get_status(alliance)["release"]

        alliance.run_command("releases", "configure", "--first", "pilot", "--promote-after", "300d")
        alliance.stop_process("south")
        # The release can be any version of the night, and an early one may not be adopted.
        versions = {entry["manifest"]["version"] for entry in alliance.run_command("versions", "list")}
        version = max(versions - {fleet_release["version"]})
        candidate = await stage_version(alliance, site, version)
        await site.stop_control()
        rows = plant.generate_log(day_count=2)
        write_log(alliance.root / PILOT / "logs/later.csv", [row | {"flow": row["flow"] + 1} for row in rows[1:]])
        # An agent derives its policy at each start, and otherwise daily.
        alliance.stop_process(PILOT)
        alliance.start_agent(PILOT)
        await wait_for_rollback(alliance, candidate, fleet_release, "the violations of pump_capacity rose")

        (alliance.root / PILOT / "logs/later.csv").unlink()
        candidate = await stage_version(alliance, site, version)
        # The budget is spent while no agent could report it.
        alliance.stop_process(PILOT)
        for _ in range(10 * STEPS_PER_DAY):
            await site.wait_for_poll()
            is_remote = site.outputs["write_active"]
            cost = plant.advance_step(site.outputs["write_setpoint"] if is_remote else None)
            plant.values["reward"] -= 5 * cost * is_remote
            await site.publish_values()
            if "the loss budget is spent" in site.read_output():
                break
        else:
            pytest.fail("the injected loss has not spent the budget")
        await site.stop_control()
        alliance.start_agent(PILOT)
        await wait_for_rollback(alliance, candidate, fleet_release, "the loss budget is spent")

    history = (alliance.root / OTHER_SITE / "data/history.jsonl").read_text()
    assert '"restored_release":2' in history and "is_staged" not in history
    for name in (PILOT, OTHER_SITE):
        alliance.run_command("audit", "--config", "site.toml", machine=name)


async def test_candidate_whose_every_attempt_ends_in_a_fallback_is_rolled_back(alliance):
    await wait_for_release(alliance, PILOT, 1)
    plant = alliance.plants[PILOT]
    alliance.run_command("releases", "configure", "--first", "pilot", "--promote-after", "300d")
    async with ControlledPlant(alliance.binary, alliance.root / PILOT, plant, OpcUaServer) as site:
        site.poll_seconds = 0.02
        site.start_control()
        await site.advance_until_active()
        # The doubled cost ends each attempt after one step, and spends no budget.
        for _ in range(3 * STEPS_PER_DAY):
            await site.wait_for_poll()
            is_remote = site.outputs["write_active"]
            cost = plant.advance_step(site.outputs["write_setpoint"] if is_remote else None)
            plant.values["reward"] -= cost * is_remote
            await site.publish_values()
        await wait_for(lambda: get_status(alliance)["candidate"] is None, "the rollback")
    assert "has ended each recent attempt" in get_status(alliance)["last_change"]["description"]


async def test_unreadable_constraint_within_its_allowance_rolls_back_no_candidate(alliance):
    await wait_for_release(alliance, PILOT, 1)
    plant = alliance.plants[PILOT]
    alliance.run_command("releases", "configure", "--first", "pilot", "--promote-after", "300d")
    async with ControlledPlant(alliance.binary, alliance.root / PILOT, plant, OpcUaServer) as site:
        site.poll_seconds = 0.02
        site.start_control()
        await site.advance_until_active()
        for step_index in range(1, 241):
            await site.wait_for_poll()
            plant.advance_step(site.outputs["write_setpoint"] if site.outputs["write_active"] else None)
            if step_index % 20 == 0:
                plant.values["flow"] = float("nan")
            await site.publish_values()
        await site.stop_control()
    alliance.wait_for_health(PILOT, "mode", lambda mode: mode != "control")
    assert get_status(alliance)["candidate"] is not None, get_status(alliance)["last_change"]
