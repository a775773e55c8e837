"""Tags and units that an export states outside its header: in its name, its legend or an attribute cell."""

import json
import random

TASK = """\
name = "test"
step_seconds = 300
discount = 0.99
observations = [{ name = "load", min = 0, max = 5000, unit = "kW" }]
actions = [{ name = "setpoint", min = 50, max = 120, unit = "degC" }]
"""


def create_table(header, row, day, base):
    """`row` may have {time} and {value}. Each value is at most 5% above `base`."""
    generator = random.Random(day)
    times = (f"2024-02-{day:02}T{index // 12:02}:{index % 12 * 5:02}:00Z" for index in range(288))
    rows = (row.format(time=time, value=round(base * (1 + 0.05 * generator.random()), 3)) for time in times)
    return "\n".join([header, *rows, ""])


def write_exports(deployment, files):
    (deployment.root / "logs").mkdir()
    (deployment.root / "task.toml").write_text(TASK)
    others = {
        f"others-{day}.csv": create_table("timestamp,setpoint,reward", "{time},{value},-{value}", day, 80)
        for day in (1, 2)
    }
    for name, text in (files | others).items():
        (deployment.root / "logs" / name).write_text(text)


def import_loads(deployment, columns=""):
    """Returns the lowest and the highest load with one significant digit, or the error. `None` keeps site.toml."""
    if columns is not None:
        (deployment.root / "site.toml").write_text(f'logs = ["logs"]\n[format.columns]\n{columns}')
    result = deployment.run_process("check-log", "task.toml", "--config", "site.toml", "--json")
    if result.returncode:
        return result.stderr[:300]
    column = json.loads(result.stdout)["columns"][0]
    return [float(f"{column[key]:.1g}") for key in ("min", "max")]


def test_draft_is_usable_if_only_some_files_have_a_status_column(deployment):
    """Only one of the exports has a Status column, whose cells are all Good."""
    write_exports(deployment, {"load.csv": create_table("Timestamp,Value,Status", "{time},{value},Good", 1, 900)})
    deployment.run_process("init", "logs", "--task", "task.toml").check_returncode()
    assert import_loads(deployment, None) == [900, 900]


def test_tag_line_may_also_state_the_period_of_its_file(deployment):
    """The line that names the tag also has the date of each export."""
    files = {}
    for day in (1, 2):
        legend = f"Tag:,B1.LOAD,Exported:,2024-02-0{day}"
        files[f"load_2024-02-0{day}.csv"] = create_table(f"{legend}\nTimestamp,Value", "{time},{value}", day, 900)
    write_exports(deployment, files)
    assert import_loads(deployment) == [900, 900]


def test_unit_in_the_file_name_applies_beside_a_tag_line(deployment):
    """load_MW.csv has a line `Tag:,load` above its table."""
    write_exports(deployment, {"load_MW.csv": create_table("Tag:,load\nTimestamp,Value", "{time},{value}", 1, 0.9)})
    assert import_loads(deployment) == [900, 900]


def test_unit_of_a_nested_json_object_does_not_apply_to_the_value(deployment):
    """The attributes state the unit kW, and a nested rating in W."""
    attributes = {"unit_of_measurement": "kW"}
    attributes["standby_power"] = {"value": 40, "unit": "W"}
    cell = json.dumps(attributes).replace('"', '""').replace("{", "{{").replace("}", "}}")
    table = create_table("timestamp,tag,value,attributes", f'{{time}},load,{{value}},"{cell}"', 1, 900)
    write_exports(deployment, {"states.csv": table})
    assert import_loads(deployment) == [900, 900]


def test_changed_point_is_refused_beside_a_line_with_its_id(deployment):
    """A trend file changes its point, and has lines for both the name and the ID."""
    files = {}
    for day, point, base in [(1, "B1.LOAD", 900), (2, "B1.PUMP", 70)]:
        legend = f"Point name:,{point}\nPoint ID:,{day}"
        files[f"trend2_2024-02-0{day}.csv"] = create_table(f"{legend}\nTimestamp,Value", "{time},{value}", day, base)
    write_exports(deployment, files)
    assert "B1.PUMP" in import_loads(deployment, 'load = "trend2"')


def test_number_of_a_tag_is_no_part_of_the_month_in_a_file_name(deployment):
    """load_1_02-2024.csv and load_2_02-2024.csv are February exports of two sensors."""
    files = {
        f"load_{number}_02-2024.csv": create_table("Timestamp,Value", "{time},{value}", number, base)
        for number, base in [(1, 900), (2, 70)]
    }
    write_exports(deployment, files)
    deployment.run_process("init", "logs", "--task", "task.toml").check_returncode()
    assert import_loads(deployment, None) != [70, 900], "the draft merges both sensors"
