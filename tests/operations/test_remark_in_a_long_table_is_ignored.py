"""A long table has a description of each tag, such as `inflow in l/s`, and the task expects m3/h."""

import json

from deployment import TASK, create_rows

DESCRIPTIONS = {"level": "tank level", "inflow": "inflow in l/s", "reward": "negative cost"}


def run_case(deployment, has_trigger=True):
    rows = [row | {"inflow": row["inflow"] / 4} for row in create_rows("north", 900)]
    if has_trigger:
        lines = [f"{row['timestamp']},{tag},{row[tag]},{text}" for row in rows for tag, text in DESCRIPTIONS.items()]
        header = "timestamp,tag,value,description"
    else:
        lines = [",".join(str(row[name]) for name in ["timestamp", *DESCRIPTIONS]) + ",inflow in l/s" for row in rows]
        header = "timestamp,level,inflow,reward,description"
    (deployment.root / "log.csv").write_text("\n".join([header, *lines, ""]))
    (deployment.root / "task/task.toml").write_text(TASK.replace('name = "inflow"', 'name = "inflow"\nunit = "m3/h"'))
    result = deployment.run_process("check-log", "task/task.toml", "log.csv", "--json")
    if result.returncode:
        return "questioned" if "l/s" in result.stderr else result.stderr[:300], "questioned"
    return f"the highest inflow is {json.loads(result.stdout)['columns'][1]['max']} m3/h", "questioned"


def test_unit_in_the_description_of_a_tag_is_questioned(deployment):
    actual, expected = run_case(deployment)
    assert actual == expected
