"""A price rises on day 40. One plant logs days 0 to 60 and 150 to 170, and three others log days 90 to 170."""

import json
import subprocess

from deployment import write_log
from heating_plant import STEPS_PER_DAY, TASK, HeatingPlant
from open_bugs import assert_bug_is_fixed, expect_open_bug


@expect_open_bug("shutdown-makes-price-change-a-fault")
def test_price_change_before_a_shutdown_flags_no_site(binary, tmp_path):
    for name in ("west", "north", "south", "east"):
        rows = HeatingPlant(name).generate_log(170)
        for row in rows[40 * STEPS_PER_DAY :]:
            row["reward"] = round(1.5 * row["reward"], 3)
        ranges = [(0, 60), (150, 170)] if name == "west" else [(90, 170)]
        rows = [row for start, end in ranges for row in rows[start * STEPS_PER_DAY : end * STEPS_PER_DAY]]
        write_log(tmp_path / f"fleet/sites/{name}.csv", rows)
    (tmp_path / "fleet/task.toml").write_text(TASK)
    options = ["--output", tmp_path / "output", "--rounds=2", "--replicas=1", "--min-grace=2m"]
    subprocess.run([binary, "local", tmp_path / "fleet", *options], check=True)
    sites = json.loads((tmp_path / "output/summary.json").read_text())["sites"]
    flagged_sites = [site["id"] for site in sites if site["flagged"]]
    assert_bug_is_fixed(not flagged_sites, f"flagged sites: {flagged_sites}")
