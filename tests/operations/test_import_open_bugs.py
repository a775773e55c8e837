"""Logs that import still misreads."""

import json

from deployment import TASK, create_rows
from open_bugs import assert_bug_is_fixed, expect_open_bug

PUMP_TASK = """name = "pump"
step_seconds = 300
discount = 0.9
inputs = [{ name = "suction", min = 0, max = 2.5e6 }, { name = "flow", min = 0, max = 800 }]
observations = [
    { name = "level", min = 0, max = 1000 },
    { name = "pressure", min = 0, max = 2.5e6 },
    { name = "power", min = 0, max = 500, expression = "(pressure - suction) * flow / 3.6e6" },
    { name = "power_root", min = 0, max = 30, expression = "sqrt(power)" },
]
actions = [{ name = "inflow", min = 0, max = 1000 }]
"""


def check_lines(deployment, task, lines):
    (deployment.root / "log.csv").write_text("\n".join([*lines, ""]))
    (deployment.root / "task.toml").write_text(task)
    return deployment.run_process("check-log", "task.toml", "log.csv", "--json")


@expect_open_bug("small-coefficient-leaves-product-unclamped")
def test_square_root_of_a_product_that_is_zero_keeps_its_row(deployment):
    lines = ["timestamp,level,inflow,reward,pressure,suction,flow"]
    for index, row in enumerate(create_rows("north", 900)):
        # Single precision rounds the fraction down.
        pressure = 1_200_000.3 + index * 7919 % 100_000
        suction = pressure if index % 10 == 0 else 1_000_000 + index * 613 % 50_000
        values = [row[name] for name in ("timestamp", "level", "inflow", "reward")]
        lines.append(",".join(map(str, [*values, pressure, suction, 380 + index % 41])))
    transition_count = json.loads(check_lines(deployment, PUMP_TASK, lines).stdout)["transition_count"]
    assert_bug_is_fixed(transition_count == 899, f"the log has {transition_count} transitions")


@expect_open_bug("decimal-pump-names-are-merged")
def test_actions_of_two_pumps_with_decimal_names_are_not_merged(deployment):
    lines = ["timestamp,level,inflow,reward,pump"]
    for index, row in enumerate(create_rows("north", 900)):
        inflow = round(200 + 500 * (index % 2) + row["inflow"] / 100, 1)
        lines.append(f"{row['timestamp']},{row['level']},{inflow},{row['reward']},1.{1 + index % 2}")
    result = check_lines(deployment, TASK.split("[reference]")[0], lines)
    assert_bug_is_fixed(result.returncode != 0, "the pumps are merged")
    assert "two series" in result.stdout + result.stderr


@expect_open_bug("tag-description-needs-the-tag-name")
def test_unit_in_a_description_with_other_words_is_questioned(deployment):
    descriptions = {"level": "tank level", "inflow": "Tank inflow in l/s", "reward": "negative cost"}
    rows = [row | {"inflow": row["inflow"] / 4} for row in create_rows("north", 900)]
    lines = [f"{row['timestamp']},{tag},{row[tag]},{text}" for row in rows for tag, text in descriptions.items()]
    task = TASK.split("[reference]")[0].replace('name = "inflow"', 'name = "inflow"\nunit = "m3/h"')
    result = check_lines(deployment, task, ["timestamp,tag,value,description", *lines])
    assert_bug_is_fixed(result.returncode != 0, "the values are read as m3/h")
    assert "l/s" in result.stdout + result.stderr
