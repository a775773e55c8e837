"""`init` on exports in the style of common historians, through to a first night."""

import datetime
import gzip
import json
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
        check_arguments = ["check-log", "task.toml", "--config", f"sites/{site}.toml", "--json"]
        assert run_command(*check_arguments, expected_status=1).count("answer the question") == len(answers)
        answer_questions(tmp_path / f"sites/{site}.toml", answers)
        report = json.loads(run_command(*check_arguments))
        assert (report["transition_count"], report["last_timestamp"]) == (TRANSITION_COUNT, "2024-10-29T23:55:00Z")
        means = {column["name"]: column["mean"] for column in report["columns"] if column["name"] in PLANT}
        assert means == pytest.approx({name: values.mean() for name, values in PLANT.items()}, rel=1e-3)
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


@pytest.mark.parametrize(
    ("number_format", "unit", "expected"),
    [
        ('0.00 "MW"', "kW", 400),
        ("[Blue]#,##0.0\\ \\M\\W_);-0", "kW", 400),
        ('0.0,"MW"', "kW", 0.4),
        ('0.00 "€"', "kW", 0.4),
        ("0%", "%", 40),
        ("0%", "fraction", 0.4),
        ('0.0"%"', "%", 0.4),
    ],
)
def test_a_unit_in_a_cells_number_format_is_converted(binary, tmp_path, number_format, unit, expected):
    (tmp_path / "task.toml").write_text(
        'name = "test"\nstep_seconds = 300\ndiscount = 0.9\nactions = [{ name = "supply", min = 0, max = 99 }]\n'
        f'observations = [{{ name = "load", min = 0, max = 999, unit = "{unit}" }}]'
    )
    (tmp_path / "site.toml").write_text(f'logs = ["log.xlsx"]\nformat.columns.load.unit = "{unit}"')
    workbook = openpyxl.Workbook()
    workbook.active.append(["timestamp", "load", "supply", "reward"])
    for row, time in enumerate(TIMES[:9], start=2):
        workbook.active.append([time.isoformat(), 0.4, 80, -1])
        workbook.active.cell(row, 2).number_format = number_format
    workbook.save(tmp_path / "log.xlsx")
    command = [binary, "check-log", "task.toml", "--config", "site.toml", "--json"]
    report = json.loads(subprocess.check_output(command, cwd=tmp_path))
    assert report["columns"][0]["mean"] == pytest.approx(expected)
