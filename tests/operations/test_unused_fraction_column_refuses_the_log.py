"""An unused column has the speed of a pump that switches at every step."""

import json

from deployment import create_rows
from test_sources import write_site

ROWS = create_rows("north", 900)


def fetch_rows(deployment, rows, settings="", delimiter=","):
    """Returns the number of transitions, or the error."""
    directory = write_site(deployment, f'[source]\ncommand = ["cat", "export.csv"]\n[format]\n{settings}')
    lines = [rows[0], *(row.values() for row in rows)]
    (directory / "export.csv").write_text("".join(delimiter.join(map(str, line)) + "\n" for line in lines))
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml", "--json")
    return result.stderr[:300] if result.returncode else json.loads(result.stdout)["transition_count"]


def run_case(deployment, has_trigger=True):
    rows = [row | {"inflow": round(400 + 100 * (index % 2) + row["inflow"] / 100, 1)} for index, row in enumerate(ROWS)]
    rows = [row | ({"pump_hertz": [37.5, 47.5][index % 2]} if has_trigger else {}) for index, row in enumerate(rows)]
    return fetch_rows(deployment, rows), 899


def test_unused_measurement_with_two_values_names_no_series(deployment):
    actual, expected = run_case(deployment)
    assert actual == expected
