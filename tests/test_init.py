"""`init` on exports in the style of common historians, through to a first night."""

import datetime
import gzip
import json
import re
import subprocess
import tomllib
from zoneinfo import ZoneInfo

import numpy as np
import openpyxl
import pytest

ZONE = "Europe/Berlin"
STEP_COUNT = 5 * 288
# The five days include the autumn change of the clock.
START = datetime.datetime(2024, 10, 25, tzinfo=datetime.UTC)
TIMES = [(START + datetime.timedelta(minutes=5 * step)).astimezone(ZoneInfo(ZONE)) for step in range(STEP_COUNT)]
# The template's outdoor_trend needs 24 earlier steps.
TRANSITION_COUNT = STEP_COUNT - 25


def simulate_plant():
    """Returns the template's required columns, in its units."""
    generator, steps = np.random.default_rng(0), np.arange(STEP_COUNT)
    outdoor = 4 + 5 * np.sin(steps * np.pi / 144) + 0.1 * generator.normal(size=STEP_COUNT)
    setpoint = np.round(84 - outdoor / 2) + generator.integers(-2, 3, STEP_COUNT // 36).repeat(36)
    supply, returned = np.array([np.roll(setpoint, 1), 48 - outdoor / 4]) + 0.2 * generator.normal(size=(2, STEP_COUNT))
    load = 14 - 0.6 * outdoor + 0.02 * supply + 0.3 * generator.normal(size=STEP_COUNT)
    columns = {
        "outdoor_temperature": outdoor,
        "heat_load": load,
        "supply_temperature": supply,
        "return_temperature": returned,
        "flow": 860 * load / (supply - returned),
        "fuel_meter": 52000 + np.cumsum(load / 0.9 / 12),
        "supply_setpoint": setpoint,
    }
    return {name: values.round(3) for name, values in columns.items()}


PLANT = simulate_plant()
GERMAN_TAGS = ["Aussentemp", "Netzleistung_kW", "VL_Temp", "RL_Temp", "Durchfluss", "Gaszaehler_MWh", "VL_Soll"]
GERMAN_COLUMNS = dict(zip(GERMAN_TAGS, (PLANT | {"heat_load": 1000 * PLANT["heat_load"]}).values(), strict=True))


def format_german(value):
    return f"{value:.3f}".replace(".", ",")


def write_wincc_panel(directory):
    lines = ['"VarName";"TimeString";"VarValue";"Validity";"Time_ms"']
    for step, time in enumerate(TIMES):
        days = (time.replace(tzinfo=None) - datetime.datetime(1899, 12, 30)) / datetime.timedelta(days=1)
        for tag, values in GERMAN_COLUMNS.items():
            lines.append(f'"{tag}";"{time:%d.%m.%Y %T}";{format_german(values[step])};1;{format_german(days * 1e6)}')
    lines += ['"$RT_OFF$";"30.10.2024 01:00:00";0;2;45595041666,667', f'"$RT_COUNT$";{len(lines)};;;']
    (directory / "panel.csv").write_text("\r\n".join(lines))


def write_wincc_trend(directory):
    lines = [";".join(f'"{tag} Time";"{tag} ValueY"' for tag in GERMAN_TAGS)]
    for step, time in enumerate(TIMES):
        cells = [f"{time:%d.%m.%Y %T};{format_german(values[step])}" for values in GERMAN_COLUMNS.values()]
        lines.append(";".join(cells))
    (directory / "trend.csv").write_text("\r\n".join(lines), encoding="utf-16")


def write_pi_workbook(directory):
    workbook = openpyxl.Workbook()
    workbook.active.append(["Sampled data"])
    workbook.active.append(["Start time", TIMES[0].replace(tzinfo=None), "Interval", "5m"])
    workbook.active.append([])
    workbook.active.append(
        ["Timestamp", "OAT.PV", "QI201.PV", "TI101.PV", "TI102.PV", "FT103.PV", "QQ301.PV", "TIC101.SP"]
    )
    workbook.active.append([None, "deg F", "MW", "deg C", "deg C", "m³/h", "MWh", "deg C"])
    columns = PLANT | {"outdoor_temperature": 1.8 * PLANT["outdoor_temperature"] + 32}
    for step, time in enumerate(TIMES):
        workbook.active.append([time.replace(tzinfo=None), *(float(values[step]) for values in columns.values())])
    workbook.active["C7"] = "I/O Timeout"
    workbook.active["H8"] = None
    workbook.save(directory / "pi.xlsx")


def write_ignition_history(directory):
    """Stores a value only when it changes, at some time in the two minutes before its step."""
    generator, rows = np.random.default_rng(1), []
    tags = ["OutsideTemp", "Heat Output MW", "SupplyTemp", "ReturnTemp", "Flow m3/h", "Gas Meter MWh", "SupplyTemp SP"]
    for tag, values in zip(tags, PLANT.values(), strict=True):
        for step in np.flatnonzero(np.diff(values, prepend=np.nan) != 0):
            milliseconds = int(TIMES[step].timestamp() * 1000) - generator.integers(120_000) * (step < STEP_COUNT - 1)
            rows.append(f"{milliseconds},[default]Plant/Network/{tag},{values[step]},192")
    rows.append(f"{int(TIMES[50].timestamp() * 1000) + 9000},[default]Plant/Network/SupplyTemp,0,516")
    text = "\n".join(["t_stamp,path,value,quality", *sorted(rows)])
    (directory / "ignition.csv.gz").write_bytes(gzip.compress(text.encode()))


# Each export's writer, file name, and answers to the questions of its draft.
EXPORTS = {
    "panel": (write_wincc_panel, "panel.csv", [ZONE, "m3/h"]),
    "trend": (write_wincc_trend, "trend.csv", [ZONE, "m3/h"]),
    "pi": (write_pi_workbook, "pi.xlsx", [ZONE, "QQ301.PV", "TI101.PV", "TI102.PV", "TIC101.SP"]),
    "ignition": (write_ignition_history, "ignition.csv.gz", [ZONE]),
}
PLANT_ANSWERS = {"network_flow": 600, "fuel_price": 45, "electricity_price": 0, "annual_heat_loss": 8760}


@pytest.fixture
def run_command(binary, tmp_path):
    def run_in_directory(*arguments, expected_status=0):
        result = subprocess.run([binary, *arguments], cwd=tmp_path, capture_output=True, text=True, check=False)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stderr if expected_status else result.stdout

    return run_in_directory


def answer_questions(path, answers):
    text = path.read_text()
    assert text.count("QUESTION") == text.count('"?"') == len(answers), text
    for answer in answers:
        text = text.replace('"?"', json.dumps(answer), 1)
    path.write_text(text)


def test_four_historians_reach_a_first_night_by_answering_the_drafts_questions(run_command, tmp_path):
    run_command("init", "--template", "district-heating")
    (tmp_path / "sites").mkdir()
    for site, (write_export, file_name, answers) in EXPORTS.items():
        write_export(tmp_path / "sites")
        run_command("init", f"sites/{file_name}", "--task", "task.toml")
        answers = [*answers, *PLANT_ANSWERS.values()]
        check_arguments = ["check-log", "task.toml", "--config", f"sites/{site}.toml", "--json", "--write-constants"]
        assert run_command(*check_arguments, expected_status=1).count("answer the question") == len(answers)
        answer_questions(tmp_path / f"sites/{site}.toml", answers)
        report = json.loads(run_command(*check_arguments))
        assert (report["transition_count"], report["last_timestamp"]) == (TRANSITION_COUNT, "2024-10-29T23:55:00Z")
        means = {column["name"]: column["mean"] for column in report["columns"] if column["name"] in PLANT}
        assert means == pytest.approx({name: values.mean() for name, values in PLANT.items()}, rel=1e-3)
        # 1 MW of pipe loss costs 50 EUR an hour.
        assert report["columns"][-1]["mean"] == pytest.approx(-50 / 12, rel=0.01)
        assert [setpoint["is_usable"] for setpoint in report["variation"]] == [True]
    run_command("local", ".", "--output", "out", "--rounds", "3")
    summary = json.loads((tmp_path / "out/summary.json").read_text())
    assert sorted(site["id"] for site in summary["sites"]) == sorted(EXPORTS)
    assert all((tmp_path / f"out/sites/{site}/policy.onnx").exists() for site in EXPORTS)


@pytest.mark.parametrize(
    ("site", "meter", "setpoint"),
    [
        ("panel", "gaszaehler", "vl_soll"),
        ("trend", "gaszaehler", "vl_soll"),
        ("pi", "qq_301_pv", "tic_101_sp"),
        ("ignition", "gas_meter", "supply_temp_sp"),
    ],
)
def test_a_task_is_drafted_from_an_export(run_command, tmp_path, site, meter, setpoint):
    write_export, file_name, _ = EXPORTS[site]
    write_export(tmp_path)
    reward = f"{meter} - next({meter})"
    assert reward in run_command("init", file_name, "--time-zone", ZONE)
    answer_questions(tmp_path / "task.toml", [reward])
    task = tomllib.loads((tmp_path / "task.toml").read_text())
    assert (task["step_seconds"], [action["name"] for action in task["actions"]]) == (300, [setpoint])
    report = json.loads(run_command("check-log", "task.toml", "--config", "site.toml", "--json"))
    assert report["transition_count"] == STEP_COUNT - (4 if site == "pi" else 1)
    assert "task.toml exists" in run_command("init", file_name, expected_status=1)
    assert "site.toml exists" in run_command("init", file_name, "--task", "task.toml", expected_status=1)


def test_init_estimates_constants_from_a_readable_log_and_asks_for_the_others(run_command, tmp_path):
    write_ignition_history(tmp_path)
    output = run_command("init", "ignition.csv.gz", "--template", "district-heating", "--time-zone", ZONE)
    assert [line[2:].split(":")[0] for line in output.splitlines() if line.startswith("- ")] == list(PLANT_ANSWERS)
    answer_questions(tmp_path / "site.toml", PLANT_ANSWERS.values())
    assert tomllib.loads((tmp_path / "site.toml").read_text())["constants"]["usual_efficiency"] == 0.9
    run_command("check-log", "task.toml", "--config", "site.toml")


def test_what_is_ambiguous_is_asked_and_tags_stay_text(run_command, tmp_path):
    tag = 'Kessel\\Süd "1" #\x1b'
    rows = [f"01/02/2024;10:{minute:02};1.2{minute % 20:02};7;A" for minute in range(0, 60, 5)]
    (tmp_path / "a.csv").write_text("\n".join([f"Date;Time;{tag};y;Quality", *rows]), encoding="cp1252")
    assert "--encoding" in run_command("init", "a.csv", expected_status=1)
    output = run_command("init", "a.csv", "--encoding", "windows-1252")
    for topic in ["setpoints", "maximize", "time_zone", "date_order", "decimal_mark", "good_quality"]:
        assert topic in output
    site_format = tomllib.loads((tmp_path / "site.toml").read_text())["format"]
    assert (site_format["date_column"], site_format["columns"]["süd_1"]["tag"]) == ("Date", tag)
    assert len(tomllib.loads((tmp_path / "task.toml").read_text())["observations"]) == 2


def test_an_unused_tag_that_could_be_an_optional_sensor_is_a_question(run_command, tmp_path):
    header = "timestamp,fuel_meter,outdoor_temperature,heat_load,supply_temperature,return_temperature,flow"
    rows = (f"2024-01-01T00:{minute:02}:00Z,{minute},1,5,80,45,120,81,90\n" for minute in range(0, 60, 5))
    (tmp_path / "log.csv").write_text(f"{header},supply_setpoint,X901 [kPa]\n" + "".join(rows))
    assert "remote_pressure: Which tag is it?" in run_command("init", "log.csv", "--template", "district-heating")


def draft_site_with_columns(run_command, directory, columns):
    """Returns the config that `init` drafts for the template's columns and the constant `columns`."""
    header = "timestamp,fuel_meter,outdoor_temperature,heat_load,supply_temperature,return_temperature,flow"
    cells = ",".join(map(str, columns.values()))
    rows = (f"2024-01-01T00:{minute:02}:00Z,{minute},1,5,80,45,120,81,{cells}\n" for minute in range(0, 60, 5))
    (directory / "log.csv").write_text(f"{header},supply_setpoint,{','.join(columns)}\n" + "".join(rows))
    run_command("init", "log.csv", "--template", "district-heating", "--time-zone", "UTC")
    return (directory / "site.toml").read_text()


@pytest.mark.parametrize("name", ["remote_temperature (SP)", "remote_temperature [degC] (SP)"])
def test_draft_takes_no_setpoint_for_an_absent_sensor(run_command, tmp_path, name):
    config = tomllib.loads(draft_site_with_columns(run_command, tmp_path, {name: 70}))
    assert config["format"]["columns"]["remote_temperature"] == {"tag": "?"}


def test_limit_examples_are_in_the_plants_units(run_command, tmp_path):
    text = draft_site_with_columns(
        run_command, tmp_path, {"remote_temperature [degF]": 160, "remote_pressure [kPa]": 90}
    )
    assert "# customer_temperature = { min = 140.0 }" in text and "# customer_pressure = { min = 50.0 }" in text


def test_a_unit_that_the_range_does_not_settle_is_a_question_and_gives_no_limit_example(run_command, tmp_path):
    text = draft_site_with_columns(run_command, tmp_path, {"Remote differential pressure": 600})
    assert tomllib.loads(text)["format"]["columns"]["remote_pressure"]["unit"] == "?"
    assert '"mbar"' in text and "# customer_pressure = { min = ... }" in text


def check_drafted_log(binary, directory, rows):
    """Returns the report of `check-log` under the config that `init` drafts for `rows`."""
    (directory / "log.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    (directory / "task.toml").write_text(
        """name = "test"
        step_seconds = 300
        discount = 0.9
        inputs = [{ name = "meter", min = 0, max = 1e9 }]
        observations = [{ name = "supply", min = 0, max = 150 }]
        actions = [{ name = "setpoint", min = 0, max = 150 }]
        reward.expression = "meter - next(meter)"
        """
    )
    options = {"cwd": directory, "check": True, "capture_output": True}
    subprocess.run([binary, "init", "log.csv", "--task", "task.toml", "--time-zone", "UTC"], **options)
    report = json.loads(
        subprocess.run([binary, "check-log", "task.toml", "--config", "site.toml", "--json"], **options).stdout
    )
    return report | {"columns": {column["name"]: column for column in report["columns"]}}


@pytest.mark.parametrize("max_delay_seconds", [6, 40])
def test_draft_uses_each_row_of_a_jittered_log_once(binary, tmp_path, max_delay_seconds):
    delays = np.random.default_rng(0).integers(0, max_delay_seconds + 1, 600).tolist()
    rows = [
        (START + datetime.timedelta(seconds=300 * step + delay), 80 + step % 7, 80 + step % 5, 1000 + step)
        for step, delay in enumerate(delays)
    ]
    report = check_drafted_log(binary, tmp_path, [("timestamp", "supply", "setpoint", "meter"), *rows])
    reward = report["columns"]["reward"]
    assert (report["transition_count"], reward["min"], reward["max"]) == (599, -1, -1)


@pytest.mark.parametrize("is_long", [False, True])
def test_draft_drops_the_readings_of_bad_quality(binary, tmp_path, is_long):
    tags = ["supply", "setpoint", "meter"]
    wide_header = ("timestamp", *(name for tag in tags for name in (tag, f"{tag} quality")))
    rows = [("Tagname", "TimeStamp", "Value", "DataQuality") if is_long else wide_header]
    for step, time in enumerate(TIMES[:300]):
        supply = (99, "Bad") if step == 100 else (80 + step % 7, "Good")
        readings = [supply, (80 + step % 5, "Good"), (1000 + step, "Good")]
        long_rows = [(tag, time, *reading) for tag, reading in zip(tags, readings, strict=True)]
        rows += long_rows if is_long else [(time, *sum(readings, ()))]
    supply = check_drafted_log(binary, tmp_path, rows)["columns"]["supply"]
    assert (supply["max"], supply["invalid_count"]) == (86, 1)


def test_draft_takes_neither_another_rate_for_jitter_nor_a_sensor_for_a_quality(binary, tmp_path):
    rows = [
        (START + datetime.timedelta(minutes=4 * step), 80 + step % 7, 80 + step % 5, step, 3, 41) for step in range(501)
    ]
    header = ("timestamp", "supply", "setpoint", "meter", "Outdoor air", "Outdoor air quality")
    assert check_drafted_log(binary, tmp_path, [header, *rows])["transition_count"] == 400


@pytest.mark.parametrize(
    "time_name",
    ['"Date Time, GMT-05:00"', "Time (UTC-05:00)", "Time (GMT+01:00)", "Time (+01:00)", "Time (CET +01:00)"],
)
def test_draft_reads_a_time_column_whose_name_has_an_offset(binary, tmp_path, time_name):
    rows = [(f"{time:%F %T}", 80 + step % 7, 80 + step % 5, 1000 + step) for step, time in enumerate(TIMES[:300])]
    report = check_drafted_log(binary, tmp_path, [(time_name, "supply", "setpoint", "meter"), *rows])
    assert report["transition_count"] == 299


def test_draft_keeps_the_unit_of_a_tag_whose_namesake_is_empty(run_command, tmp_path):
    lines = ["Time,Heat [MW],Heat [MWh],Supply setpoint [°C],reward"]
    lines += [f"{time},{14 + step % 7},,{80 + step % 5},{-step % 3}" for step, time in enumerate(TIMES)]
    (tmp_path / "log.csv").write_text("\n".join(lines))
    run_command("init", "log.csv")
    report = json.loads(run_command("check-log", "task.toml", "--config", "site.toml", "--json"))
    assert report["transition_count"] == STEP_COUNT - 1


def test_draft_keeps_the_units_that_tell_two_tags_apart(run_command, tmp_path):
    lines = ["Time,Heat [MW],Heat [MWh],Supply setpoint [°C],reward"]
    lines += [f"{time},{14 + step % 7},{1000 + step},{80 + step % 5},{-step % 3}" for step, time in enumerate(TIMES)]
    (tmp_path / "log.csv").write_text("\n".join(lines))
    run_command("init", "log.csv")
    text = (tmp_path / "site.toml").read_text()
    assert all(f'"{tag}"' in text for tag in ["Heat [MW]", "Heat [MWh]", "Supply setpoint"]), text
    report = json.loads(run_command("check-log", "task.toml", "--config", "site.toml", "--json"))
    assert report["transition_count"] == STEP_COUNT - 1


def write_opaque_export(path, prefix, efficiency=0.9):
    """Returns the tag of each of the template's required columns."""
    tags = {name: f"{prefix}.AI{index}" for index, name in enumerate(PLANT)}
    columns = PLANT | {"fuel_meter": PLANT["fuel_meter"] * 0.9 / efficiency}
    rows = [[time.isoformat(), *values] for time, *values in zip(TIMES, *columns.values(), strict=True)]
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in [["time", *tags.values()], *rows]))
    return tags


def test_opaque_tags_are_answered_once_for_all_sites_with_that_export(run_command, tmp_path):
    run_command("init", "--template", "district-heating")
    sites = tmp_path / "sites"
    sites.mkdir()
    tags = write_opaque_export(sites / "b1.csv", "City/B1")
    write_opaque_export(sites / "b2.csv", "City/B1")
    write_opaque_export(sites / "b17.csv", "City/B17", efficiency=0.8)
    write_opaque_export(sites / "other.csv", "City/B3")
    (sites / "other.csv").write_text((sites / "other.csv").read_text().replace("AI2", "AI9"))
    output = run_command("init", "sites/b1.csv", "--task", "task.toml")
    keys = [line[2:].split(":")[0] for line in output.splitlines() if line.startswith("- ")]
    assert len(keys) <= 16
    answer_questions(sites / "b1.toml", [(tags | PLANT_ANSWERS | {"time_zone": ZONE}).get(key, "") for key in keys])
    lines = (sites / "b1.toml").read_text().splitlines()
    (sites / "b1.toml").write_text("\n".join(line for line in lines if 'tag = ""' not in line))
    run_command("check-log", "task.toml", "--config", "sites/b1.toml", "--write-constants", "--write-signals")
    assert tomllib.loads((sites / "b1.toml").read_text())["signals"]["columns"]["fuel_meter"]["kind"] == "counter"

    statements = "meter_verified = true\nshare_costs = true\nproxy = 'http://b1:secret@proxy:3128'\n"
    (sites / "b1.toml").write_text(statements + (sites / "b1.toml").read_text())
    arguments = ["init", *map(str, sites.iterdir()), "--task", "task.toml", "--like", "sites/b1.toml"]
    assert "other.csv: it lacks the tags" in run_command(*arguments, expected_status=1)
    assert not (sites / "other.toml").exists()
    for site, efficiency in [("b2", 0.9), ("b17", 0.8)]:
        config = tomllib.loads((sites / f"{site}.toml").read_text())
        assert set(config) == {"credentials_directory", "data_directory", "logs", "format", "constants", "limits"}
        assert (config["constants"]["fuel_price"], config["limits"]) == ("?", {"network_flow": {"max": "?"}})
        assert "fuel_price" in run_command(
            "check-log", "task.toml", "--config", f"sites/{site}.toml", expected_status=1
        )
        text = (sites / f"{site}.toml").read_text().replace('max = "?"', "max = 5000")
        (sites / f"{site}.toml").write_text(
            re.sub(r'(\w+) = "\?"', lambda key: f"{key[1]} = {PLANT_ANSWERS[key[1]]}", text)
        )
        report = json.loads(run_command("check-log", "task.toml", "--config", f"sites/{site}.toml", "--json"))
        config = tomllib.loads((sites / f"{site}.toml").read_text())
        assert (report["transition_count"], config["constants"]["usual_efficiency"]) == (TRANSITION_COUNT, efficiency)


def test_draft_finds_the_tags_and_units_of_an_influxdb_export(binary, tmp_path):
    rows = [("#datatype", "long", "dateTime:RFC3339", "double", "string", "string")]
    rows.append(("", "table", "_time", "_value", "_measurement", "entity_id"))
    for table, (tag, unit) in enumerate([("supply", "°C"), ("setpoint", "°C"), ("meter", "kWh")]):
        rows += [("", table, time.isoformat(), 80 + step / 9, unit, tag) for step, time in enumerate(TIMES[:50])]
    assert check_drafted_log(binary, tmp_path, rows)["transition_count"] == 49
