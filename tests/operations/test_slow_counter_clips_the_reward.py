"""The reward reads an hourly counter, and an observation that is a product whose mean is another observation."""

import json

from deployment import create_rows

TASK = """name = "tank"
step_seconds = 300
discount = 0.9
inputs = [{ name = "fuel", min = 0, max = 1e7 }, { name = "dump_flow", min = 0, max = 10 }]
observations = [
    { name = "level", min = 0, max = 1000 },
    { name = "dumped_heat", min = 0, max = 1e4, expression = "dump_flow * level" },
    { name = "mean_dumped_heat", min = 0, max = 1e4, expression = "mean(dumped_heat, STEP_COUNT)" },
]
actions = [{ name = "inflow", min = 0, max = 1000 }]
reward.expression = "fuel - next(fuel) - next(dumped_heat) / 100"
"""


def run_case(deployment, has_trigger=True):
    """The plant dumps heat for half an hour, which costs about 10 per step beside about 5 for fuel."""
    rows, total, fuel = create_rows("north", 3000), 1000.0, 0
    for index, row in enumerate(rows):
        total += row["inflow"] / 100
        fuel = round(total, 1) if index % 12 == 0 else fuel
        row |= {"fuel": fuel, "dump_flow": 2 + index % 7 / 100 if 1500 <= index < 1506 else 0}
    lines = [rows[0], *(row.values() for row in rows)]
    (deployment.root / "log.csv").write_text("".join(",".join(map(str, line)) + "\n" for line in lines))
    (deployment.root / "heat.toml").write_text(TASK.replace("STEP_COUNT", "12" if has_trigger else "8"))
    report = deployment.run_command("check-log", "heat.toml", "log.csv")
    reward = next(column for column in report["columns"] if column["name"] == "reward")
    print("rewards:", json.dumps(reward))
    return reward["min"] < -8, True


def test_reward_keeps_a_clipped_product_beside_a_slow_counter(deployment):
    actual, expected = run_case(deployment)
    assert actual == expected
