"""Random sequences of a source's faults, against the site's files, its backup and `status`."""

import csv
import io
import random
import subprocess
import time
import zipfile

import pytest
from deployment import create_rows, write_log
from test_sources import BASE_CONFIG, COMMAND_SOURCE, read_fetched_rows, write_site

from tools.harness.cluster import wait_until
from tools.harness.faketime import FAKETIME_LIBRARY, build_faketime_preload

# The file `fault` names what happens to each response with rows.
FAULTY_SCRIPT = """\
awk -F, -v from="$1" -v to="$2" 'NR == 1 || ($1 >= from && $1 < to)' export.csv > "period-$$"
[ "$(wc -l < "period-$$")" -gt 1 ] && read fault argument < fault
case "$fault" in
    page) printf '<html>\\n<h1>503</h1>\\n</html>\\n' ;;
    short) head -n "$argument" "period-$$" ;;
    cut) head -n "$argument" "period-$$" | head -c -5; exit 1 ;;
    kill) head -n "$argument" "period-$$"; kill -KILL $PPID ;;
    *) cat "period-$$" ;;
esac
"""
FAULTS = ["page", "short", "cut", "kill", "clock", "none"]
ROWS_PER_STEP = 100


def format_rows(rows):
    return {row["timestamp"]: tuple(map(str, row.values())) for row in rows}


def read_saved_rows(path):
    with zipfile.ZipFile(path) as archive:
        names = [name for name in archive.namelist() if name.startswith("data/fetched/") and name.endswith(".csv")]
        return [tuple(row) for name in names for row in list(csv.reader(io.StringIO(archive.read(name).decode())))[1:]]


@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="needs Debian's libfaketime")
@pytest.mark.parametrize("seed", range(3))
def test_every_stored_row_stays_and_gets_its_corrections(cluster, seed):
    def fetch_rows(fault):
        (directory / "fault").write_text(f"{fault} {generator.randrange(2, 40)}\n")
        clock = {"LD_PRELOAD": preload, "FAKETIME": f"{generator.randrange(-40, 40):+}d", "DONT_FAKE_MONOTONIC": "1"}
        command = ["env", *(f"{key}={value}" for key, value in clock.items() if fault == "clock"), cluster.binary]
        command += ["check-log", "task/task.toml", "--config", "north/site.toml"]
        return subprocess.run(command, cwd=cluster.root, capture_output=True, text=True)

    generator, directory = random.Random(seed), write_site(cluster, "")
    cluster.invite_site("north", BASE_CONFIG + COMMAND_SOURCE)
    cluster.enrol_site("north").check_returncode()
    (directory / "export.sh").write_text(FAULTY_SCRIPT)
    preload, faults = build_faketime_preload(cluster.root), generator.sample(3 * FAULTS, k=3 * len(FAULTS))
    # The rows end before today, and the newest seven days of them are requested by each fetch.
    row_count = (len(faults) + 4) * ROWS_PER_STEP
    history = create_rows("north", row_count, (int(time.time()) - 1_700_000_100) // 300 - row_count - 288)
    source, late_rows, stored = history[: 4 * ROWS_PER_STEP], [], {}
    for step, fault in enumerate(["none", *faults], 3):
        arrivals = late_rows + history[step * ROWS_PER_STEP : (step + 1) * ROWS_PER_STEP] * (step > 3)
        late_rows = generator.sample(arrivals, k=len(arrivals) // 10)
        source = sorted(source + [row for row in arrivals if row not in late_rows], key=lambda row: row["timestamp"])
        source = source[-generator.randrange(350, 900) :]
        corrected_row = generator.choice(source)
        corrected_row["level"] = round(corrected_row["level"] + 1, 1)
        write_log(directory / "export.csv", source)
        result = fetch_rows(fault)

        rows = read_fetched_rows(directory)
        actual, offered = {row[0]: row for row in rows}, format_rows(source)
        assert len(actual) == len(rows), f"step {step} repeats a row"
        assert actual.keys() >= stored.keys(), f"step {step} loses a row"
        assert all(row in (stored.get(key), offered.get(key)) for key, row in actual.items()), f"step {step}"
        if fault == "none":
            assert result.returncode == 0 and actual.items() >= offered.items(), result.stderr
        elif fault in ("page", "cut", "kill"):
            assert result.returncode != 0, f"step {step} hides the fault {fault}"
        stored = actual
        cluster.run_command("backup", "../backup", "--config", "site.toml", machine="north")
        assert sorted(read_saved_rows(cluster.root / "backup/site.zip")) == sorted(rows)

    (directory / "fault").write_text(generator.choice(["page", "cut"]) + " 9\n")
    cluster.start_agent("north")
    wait_until(lambda: "cannot fetch new rows" in cluster.run_process("status").stdout, "the failed fetch in status")
