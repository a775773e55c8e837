"""`check-log` and `advise` on a generated fleet and a policy trained on it."""

import csv
import datetime
import io
import json
import subprocess

import numpy as np
import onnxruntime
import pyarrow
import pyarrow.csv
import pyarrow.parquet
import pytest

ACTIONS = ["supply_offset", "pressure_offset", "storage_rate"]


def run_command(binary, *arguments, check=True):
    return subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, check=check)


@pytest.fixture(scope="module")
def directory(binary, tmp_path_factory):
    """Holds a trained fleet, a fleet of other plants with other weather, and a site with a released policy."""
    directory = tmp_path_factory.mktemp("logs")
    for name, seed in [("fleet", 0), ("held_out", 1)]:
        run_command(binary, "generate", directory / name, "--sites", 12, "--poor", 3, "--scale", 0.02, "--seed", seed)
    released = directory / "data/released"
    released.mkdir(parents=True)
    run_command(binary, "compare", directory / "fleet", "--rounds", 2, "--policy-output", released / "policy.onnx")
    (released / "task.toml").write_text((directory / "fleet/task.toml").read_text())
    (directory / "site.toml").write_text('data_directory = "data"\n')
    return directory


def list_logs(directory):
    return sorted((directory / "held_out/sites").iterdir())


def replay_log(binary, config, log):
    return list(csv.DictReader(io.StringIO(run_command(binary, "advise", "--config", config, log).stdout)))


def test_check_log_counts_the_same_transitions_in_files_from_pyarrow(binary, directory, tmp_path):
    table = pyarrow.parquet.read_table(list_logs(directory)[0])
    seconds = table["timestamp"].cast(pyarrow.int64()).to_numpy() // 1_000_000
    keys = set(zip(table["series"].to_pylist(), seconds.tolist(), strict=True))
    expected = sum((series, second + 300) in keys for series, second in keys)
    newest_first = table.sort_by([("timestamp", "descending")])
    pyarrow.parquet.write_table(newest_first, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    pyarrow.csv.write_csv(newest_first, tmp_path / "b.csv")
    for log in [tmp_path / "a.parquet", tmp_path / "b.csv", tmp_path]:
        report = run_command(binary, "check-log", directory / "fleet/task.toml", log, "--json").stdout
        assert json.loads(report)["transition_count"] == expected


def test_int96_timestamps_are_utc_from_hive_and_as_declared_from_pyarrow(binary, directory, tmp_path):
    table = pyarrow.parquet.read_table(list_logs(directory)[0])
    table = table.set_column(0, "timestamp", table["timestamp"].cast(pyarrow.timestamp("us")))
    path, config = tmp_path / "log.parquet", tmp_path / "site.toml"
    pyarrow.parquet.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    config.write_text('format.time_zone = "Asia/Tokyo"')

    def read_start():
        result = run_command(binary, "check-log", directory / "fleet/task.toml", path, "--config", config, "--json")
        return datetime.datetime.fromisoformat(json.loads(result.stdout)["first_timestamp"])

    arguments = ["check-log", directory / "fleet/task.toml", path, "--config", config]
    assert "format.int96_is_utc" in run_command(binary, *arguments, check=False).stderr
    config.write_text('format.time_zone = "Asia/Tokyo"\nformat.int96_is_utc = false')
    local_start = read_start()
    config.write_text('format.time_zone = "Asia/Tokyo"')
    path.write_bytes(path.read_bytes().replace(b"parquet-cpp", b"parquet-mr "))
    assert read_start() - local_start == datetime.timedelta(hours=9)


def test_parquet_page_checksums_are_verified(binary, directory, tmp_path):
    path = tmp_path / "log.parquet"
    table = pyarrow.parquet.read_table(list_logs(directory)[0])
    pyarrow.parquet.write_table(table, path, compression="none", use_dictionary=False, write_page_checksum=True)
    run_command(binary, "check-log", directory / "fleet/task.toml", path)
    contents = bytearray(path.read_bytes())
    contents[contents.index(table["load"].to_numpy()[100:104].tobytes())] ^= 1
    path.write_bytes(contents)
    assert "checksum" in run_command(binary, "check-log", directory / "fleet/task.toml", path, check=False).stderr


def test_held_out_states_are_answered(binary, directory):
    rows = [row for log in list_logs(directory) for row in replay_log(binary, directory / "site.toml", log)]
    assert sum(row["status"] == "ok" for row in rows) >= 0.95 * len(rows) > 0


def test_advice_is_the_policys_action_within_the_limits(binary, directory):
    log = list_logs(directory)[0]
    table = pyarrow.parquet.read_table(log)
    names = [name for name in table.column_names if name not in ["timestamp", "series", "reward", *ACTIONS]]
    observations = np.stack([table[name].to_numpy() for name in names], axis=1)
    session = onnxruntime.InferenceSession(directory / "data/released/policy.onnx")
    expected = session.run(None, {"observation": observations})[0]
    median = round(float(np.median(expected[:, 0])), 1)
    expected[:, 0] = np.minimum(expected[:, 0], median)
    config = directory / "limited.toml"
    config.write_text(f'data_directory = "data"\n[limits]\nsupply_offset = {{ max = {median} }}\n')
    rows = replay_log(binary, config, log)
    indexes = [index for index, row in enumerate(rows) if row["status"] != "declined"]
    advice = [[float(rows[index][name]) for name in ACTIONS] for index in indexes]
    np.testing.assert_allclose(advice, expected[indexes], atol=1e-3)
    assert {"ok", "limited"} <= {row["status"] for row in rows}


def test_live_rows_are_answered_one_by_one_and_planted_states_are_declined(binary, directory):
    row = pyarrow.parquet.read_table(list_logs(directory)[0]).drop_columns("timestamp").slice(100, 1).to_pylist()[0]
    command = [binary, "advise", "--config", directory / "site.toml", "--live", "--json"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def request_advice(**changes):
            print(json.dumps(row | changes), file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())

        # The first three are inside the task's range.
        for name, value in [("load", 1.9), ("return_temperature", 69), ("delivered_margin", -40), ("price", 7)]:
            advice = request_advice(**{name: value})
            assert (advice["status"], advice["setpoints"]) == ("declined", None)
            assert advice["reason"].startswith(name)
        # The shared policy cannot be supervised, so it does not act on a usable row either.
        advice = request_advice()
        assert (advice["status"], advice["setpoints"]) == ("baseline", None) and "site policy" in advice["reason"]
    assert process.returncode == 0


def test_a_wrong_task_or_config_is_refused(binary, directory, tmp_path):
    (tmp_path / "task.toml").write_text((directory / "fleet/task.toml").read_text().replace("0.995", "0.9"))
    (tmp_path / "misspelt.toml").write_text("[limit]\n")
    (tmp_path / "new.toml").write_text('data_directory = "data"\n')
    cases = [
        (["--policy", directory / "data/released/policy.onnx", "--task", tmp_path / "task.toml"], "not trained for"),
        (["--config", tmp_path / "misspelt.toml"], "unknown field `limit`"),
        (["--config", tmp_path / "new.toml"], "has not stored a release"),
    ]
    for arguments, expected in cases:
        result = run_command(binary, "advise", *arguments, list_logs(directory)[0], check=False)
        assert (result.returncode, result.stdout) == (1, "")
        assert expected in result.stderr


def test_check_log_warns_of_limits_that_exclude_most_of_the_log(binary, directory, tmp_path):
    log = list_logs(directory)[0]
    values = pyarrow.parquet.read_table(log)["supply_offset"].to_numpy()
    for level, expected in [(0.1, True), (0.9, False)]:
        (tmp_path / "site.toml").write_text(f"limits.supply_offset.max = {np.quantile(values, level)}\n")
        result = run_command(
            binary, "check-log", directory / "fleet/task.toml", log, "--config", tmp_path / "site.toml"
        )
        assert ("values of supply_offset are outside [limits]" in result.stdout) == expected
