"""What a first night's policy files do at simulated plants."""

import json
import math
import random
import subprocess

from local_night import WAIT_FOR_ALL_SITES, run_night

TEMPLATE_CONFIG = """
[constants]
fuel_price = 40
electricity_price = 100
annual_heat_loss = 6000
usual_pipe_temperature = 66
usual_outdoor_temperature = 3
usual_efficiency = 0.9
fuel_slope = 0
[limits]
network_flow = { max = 900 }
"""


def run_field_night(binary, seed):
    """Returns each plant's result."""
    arguments = ["--form=field", "--sites=12", "--scale=0.25", "--rounds=8", f"--seed={seed}", "--json"]
    return json.loads(subprocess.check_output([binary, "compare", *arguments]))["sites"]


def test_no_plant_has_more_violations_under_its_policy_file(binary):
    sites = run_field_night(binary, 311)
    assert max(site["violation_percent"] - site["own_violation_percent"] for site in sites) <= 0.2


def test_true_gains_reach_the_lower_bounds_that_short_logs_give(binary):
    """A 90% interval lies above the truth at one plant in 20."""
    sites = [site for site in run_field_night(binary, 7403) if site["adopted"]]
    assert sum(site["true_gain"] < site["estimated_gain"]["lower"] for site in sites) <= 1


def run_short_night(binary, *options):
    return json.loads(subprocess.check_output([binary, "compare", "--form=field", "--rounds=5", "--json", *options]))


def test_a_plant_that_already_violates_has_no_more_violations_under_its_policy_file(binary):
    assert (
        run_short_night(binary, "--sites=12", "--scale=0.5", "--seed=8813")["worst_plant_violation_change_points"]
        <= 0.2
    )


def test_the_policy_without_a_context_beats_the_best_operator(binary):
    night = run_short_night(binary, "--sites=6", "--scale=0.3", "--seed=8811")
    assert night["context_free_score"] > night["best_operator"]


def generate_template_log(seed, meter_step_count):
    """Returns the log of a plant with too hot a supply, whose fuel meter is read every `meter_step_count` steps."""
    generator = random.Random(seed)
    weather, weather_rate, offset, supply, meter = 0.0, 0.0, 0.0, 88.0, 52_000.0
    lines = [
        "timestamp,outdoor_temperature,heat_load,supply_temperature,return_temperature,flow,fuel_meter,supply_setpoint"
    ]
    for step in range(20_000):
        weather_rate = 0.98 * weather_rate + generator.gauss(0, 0.005)
        weather = 0.998 * weather + weather_rate
        outdoor = 3 + 2 * math.sin(step * math.tau / 288) + weather
        load = max(0.8, 0.6 * (18 - outdoor)) + 6000 / 8760 * ((supply + 44) / 2 - 8) / 58
        readings = [outdoor, load, supply, 44 + 0.05 * (88 - supply), 860 * load / (supply - 44)]
        readings = map(generator.gauss, readings, [0.02, 0.02, 0.1, 0.1, 1])
        if step % meter_step_count == 0:
            meter_reading = meter
        if generator.random() < 0.02:
            offset = generator.uniform(-5, 5)
        setpoint = 92 - 0.8 * outdoor + offset
        lines.append(",".join(map(str, [1_700_006_400 + 300 * step, *readings, meter_reading, setpoint])))
        supply += 0.5 * (setpoint - supply)
        meter += load / (0.9 - 0.001 * (supply - 88)) / 12
    return "\n".join(lines) + "\n"


def test_plants_with_hourly_meters_adopt_the_policy_and_are_not_flagged(binary, tmp_path):
    directory = tmp_path / "task"
    (directory / "sites").mkdir(parents=True)
    subprocess.run([binary, "init", "--template", "district-heating"], cwd=directory, check=True, capture_output=True)
    for name in ["north", "south", "west"]:
        (directory / f"sites/{name}.csv").write_text(generate_template_log(name, 12))
        (directory / f"sites/{name}.toml").write_text(TEMPLATE_CONFIG)
    night = run_night(binary, directory, tmp_path / "output", "--rounds", "4", "--replicas", "1", WAIT_FOR_ALL_SITES)
    assert night.process.returncode == 0, night.read_log()
    assert [(site["adopted"], site["flagged"]) for site in night.read_json("summary.json")["sites"]] == [
        (True, False)
    ] * 3
