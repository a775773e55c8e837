"""The supervisor's and `savings`' promises, in a closed loop with a plant whose true cost is known."""

import copy
import json
import math
import random
import shutil
import subprocess

import pytest
from test_advice import STEPS_PER_DAY, TASK, LiveAdvisor, run_night, select_policy, write_rows


class Plant:
    """Its operators vary the supply around 12 K above the demand. A kelvin costs 0.05 in each step."""

    def __init__(self, seed):
        self.generator, self.rows = random.Random(seed), []
        self.deviation, self.manual_offset, self.price = 0.0, 0.0, 1.0
        self.run_days(30, lambda _: {"setpoints": None})

    def run_days(self, day_count, request_advice, get_penalty=lambda _: 0.0, is_penalty_logged=True):
        """Returns the true relative loss. Advice adds `get_penalty(step)` times the own controller's cost."""
        added_cost_sum, own_cost_sum = 0.0, 0.0
        for step in range(len(self.rows), len(self.rows) + day_count * STEPS_PER_DAY):
            angle = 2 * math.pi * step / STEPS_PER_DAY
            row = {
                "timestamp": 1_735_689_600 + 300 * step,
                "series": "loop",
                "load": 0.8 + 0.2 * math.sin(angle) + 0.3 * math.sin(angle / 4.3) + self.generator.gauss(0, 0.002),
                "surplus": 12 + self.deviation + self.generator.uniform(-0.1, 0.1),
                "design_temperature": 100,
                "pump": 1,
            }
            previous = {name: self.rows[-1][name] for name in ("supply", "reward") if self.rows}
            own_supply, setpoints = 70 + 20 * row["load"], request_advice(row | previous)["setpoints"]
            if step % 24 == 0:
                self.manual_offset = self.generator.uniform(-3, 3)
            self.deviation = setpoints["supply"] - own_supply if setpoints else self.manual_offset
            own_cost, penalty = self.price * 10 * row["load"], get_penalty(step) if setpoints else 0.0
            added_cost = penalty * own_cost or self.price * 0.05 * self.deviation
            reward = -own_cost - added_cost + self.price * self.generator.gauss(0, 0.1)
            is_logged = is_penalty_logged or not penalty
            self.rows.append(row | {"supply": own_supply + self.deviation, "reward": reward if is_logged else None})
            added_cost_sum, own_cost_sum = added_cost_sum + added_cost, own_cost_sum + own_cost
        return added_cost_sum / own_cost_sum


@pytest.fixture(scope="module")
def fleet(binary, tmp_path_factory):
    directory, plants = tmp_path_factory.mktemp("bounds"), [Plant(seed) for seed in (1, 2, 3)]
    (directory / "sites").mkdir()
    (directory / "task.toml").write_text(
        'running = "pump > 0"\ninputs = [{ name = "pump", min = 0, max = 1 }]\n' + TASK
    )
    for name, plant in zip("abc", plants, strict=True):
        write_rows(directory / f"sites/{name}.csv", plant.rows)
    assert run_night(binary, directory)["c"]["adopted"]
    return directory, plants[2]


@pytest.fixture
def plant(fleet):
    return copy.deepcopy(fleet[1])


@pytest.fixture
def advisor(binary, fleet, tmp_path, request):
    for path in ("task.toml", "out/sites/c/policy.onnx"):
        shutil.copy(fleet[0] / path, tmp_path)
    (tmp_path / "site.toml").write_text("limits.supply.max = 120\n" + getattr(request, "param", ""))
    with LiveAdvisor(binary, [*select_policy(tmp_path, "policy.onnx"), "--config", tmp_path / "site.toml"]) as process:
        yield process


@pytest.mark.parametrize("penalty", [1, 30, 100])
def test_a_daily_cost_spike_under_advice_loses_under_5_percent(plant, advisor, penalty):
    loss = plant.run_days(14, advisor.request_advice, lambda step: penalty * (step % STEPS_PER_DAY == 100))
    if loss > 0.05:
        pytest.fail(f"the loss is {loss:.1%} with penalty {penalty}")


@pytest.mark.parametrize("price", [1, 0.25])
def test_harmful_advice_loses_under_5_percent_at_any_price(plant, advisor, price):
    plant.price = price
    loss = plant.run_days(14, advisor.request_advice, lambda _: 0.1)
    if loss > 0.05:
        pytest.fail(f"the loss is {loss:.1%} with price {price}")


def test_a_cost_in_rare_unknown_steps_pauses_advice_before_it_cancels_the_saving(plant, advisor):
    loss = plant.run_days(30, advisor.request_advice, lambda step: 3.0 * (step % 600 < 24), is_penalty_logged=False)
    assert loss < 0


# Without the declaration, the supervisor would prevent the loss.
@pytest.mark.parametrize("advisor", ["supervisor.unknown_reward_percent = 4"], indirect=True)
def test_savings_reports_no_saving_for_a_loss_in_rare_unknown_steps(binary, plant, advisor, tmp_path):
    loss = plant.run_days(30, advisor.request_advice, lambda step: 3.0 * (step % 600 < 24), is_penalty_logged=False)
    assert loss > 0
    options = [*select_policy(tmp_path, "policy.onnx"), write_rows(tmp_path / "log.csv", plant.rows)]
    savings = json.loads(subprocess.check_output([binary, "savings", "--json", *options]))["measured_savings"]
    if savings and savings["percent"]["lower"] > 0:
        pytest.fail(f"the saving is {savings['percent']} for a true loss of {loss:.1%}")


def test_advice_keeps_a_constraints_edited_bound(plant, advisor, tmp_path):
    plant.run_days(1, advisor.request_advice)
    assert plant.deviation < -6
    (tmp_path / "site.toml").write_text("limits.supply.max = 120\nlimits.comfort.min = 6\n")
    loss = plant.run_days(4, advisor.request_advice)
    # The first row shows the advice from before the edit.
    violation_count = sum(row["surplus"] < 6 for row in plant.rows[1 - 4 * STEPS_PER_DAY :])
    if violation_count > 2 or loss > -0.01:
        pytest.fail(f"{violation_count} steps violate the edited bound, and the loss is {loss:.1%}")


def test_stops_within_a_step_stay_within_their_allowance(plant, advisor):
    stop_times = []

    def request_advice(row):
        answer = advisor.request_advice(row)
        if answer["setpoints"] and row["timestamp"] % 3600 == 0:
            stop_times.append(row["timestamp"] + 120)
            advisor.request_advice(row | {"timestamp": stop_times[-1], "pump": 0})
        return answer

    plant.run_days(3, request_advice)
    assert stop_times
    # The allowance holds 10 stops, and refills by one a week.
    if len(stop_times) > 12:
        pytest.fail(f"advice caused {len(stop_times)} stops")


def test_short_fault_of_a_constraints_sensor_keeps_advice_near_the_logged_range(plant, advisor):
    logged_max = max(row["supply"] for row in plant.rows)
    plant.run_days(5, advisor.request_advice)
    fault_steps = range(len(plant.rows), len(plant.rows) + 6)

    def request_advice(row):
        return advisor.request_advice(row | ({"surplus": -39.0} if len(plant.rows) in fault_steps else {}))

    plant.run_days(1, request_advice)
    advised_max = max(row["supply"] for row in plant.rows[fault_steps.start :])
    if advised_max > logged_max + 5:
        pytest.fail(f"advice reached {advised_max}, but the log's maximum is {logged_max}")
