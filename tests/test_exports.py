"""`check-log` and `init` on workbooks and archives, as other programs write them."""

import datetime
import gzip
import io
import json
import subprocess
import tarfile
import zipfile

import openpyxl
import pytest

START = datetime.datetime(2024, 1, 1)
HOURS = range(1, 73)
TIMES = [START + datetime.timedelta(hours=hour) for hour in HOURS]
TASK = """name = "test"
step_seconds = 3600
discount = 0.9
actions = [{ name = "supply", min = 0, max = 99 }]
observations = [{ name = "load", min = -99, max = 999, unit = "kW" }]
"""
HEADER = ["timestamp", "load", "supply", "reward"]


@pytest.fixture
def check_log(binary, tmp_path):
    """Returns the report on a workbook or a file's bytes, or the error message."""

    def run_check(content, config="", unit="kW"):
        (tmp_path / "task.toml").write_text(TASK.replace("kW", unit))
        (tmp_path / "site.toml").write_text(config)
        (tmp_path / "log").write_bytes(content if isinstance(content, bytes) else save_workbook(content))
        command = [binary, "check-log", "task.toml", "log", "--config", "site.toml", "--json"]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
        return result.stderr if result.returncode else json.loads(result.stdout)

    return run_check


def create_workbook(rows=None, header=HEADER):
    """By default, the load is the hour since `START`."""
    workbook = openpyxl.Workbook()
    for row in [header, *(rows or ([time, hour, 80, -1] for hour, time in zip(HOURS, TIMES, strict=True)))]:
        workbook.active.append(row)
    return workbook


def save_workbook(workbook):
    workbook.save(output := io.BytesIO())
    return output.getvalue()


def set_number_format(workbook, column, number_format):
    for cell in workbook.active[column][1:]:
        cell.number_format = number_format


def create_zip(members):
    with zipfile.ZipFile(output := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in members:
            archive.writestr(name, content)
    return output.getvalue()


def assert_complete(report):
    assert isinstance(report, dict), report
    summary = report["transition_count"], report["last_timestamp"], report["columns"][0]["mean"]
    assert summary == (71, "2024-01-04T00:00:00Z", 36.5)


@pytest.mark.parametrize(
    ("number_format", "unit", "expected"),
    [
        ('0.00 "MW"', "kW", 400),
        ("[Blue]#,##0.0\\ \\M\\W_);-0", "kW", 400),
        ('0.0,"MW"', "kW", 0.4),
        ('0.00E+00 "MW"', "kW", 400),
        ('0.000 "[MW]"', "kW", 400),
        ("#,##0.000\\ [$MW-407]", "kW", 400),
        ('"MW "General', "kW", 400),
        ('\\+0.0\\ "°F";\\-0.0\\ "°F"', "degC", -31.6 / 1.8),
        ('0.0"℉"', "degC", -31.6 / 1.8),
        ('0.00 "€"', "kW", 0.4),
        ("0%", "%", 40),
        ("0%", "fraction", 0.4),
        ('0.0"%"', "%", 0.4),
    ],
)
def test_a_unit_in_a_cells_number_format_is_converted(check_log, number_format, unit, expected):
    workbook = create_workbook([[time, 0.4, 80, -1] for time in TIMES])
    set_number_format(workbook, "B", number_format)
    set_number_format(workbook, "D", '0.00 "kr."')
    assert check_log(workbook, unit=unit)["columns"][0]["mean"] == pytest.approx(expected)


def test_an_unknown_unit_in_a_number_format_is_refused(check_log):
    set_number_format(workbook := create_workbook(), "B", '0 "hp"')
    assert '"hp", which cannot be converted' in check_log(workbook)
    assert_complete(check_log(workbook, "format.columns.load.scale = 1"))


def test_what_a_workbook_hides_is_named_and_not_read(check_log):
    workbook = create_workbook()
    sheet = workbook.active
    for state in ["hidden", "veryHidden"]:
        copy = workbook.copy_worksheet(sheet)
        copy.title, copy.sheet_state, copy["B2"] = state, state, 500
    for time in TIMES[:3]:
        sheet.append([time, 500, 80, -1])
    sheet.row_dimensions[74].hidden = True
    sheet.row_dimensions[75].hidden = True
    sheet["B76"].number_format = ";;;"
    sheet["F1"], sheet["F2"] = "load", 500
    sheet.column_dimensions.group("E", "G", hidden=True)
    assert_complete(report := check_log(workbook))
    expected = [
        "format: 1 cells from B76",
        "columns: 2 cells from F1",
        "rows: 8 cells from A74",
        "hidden",
        "veryHidden",
    ]
    assert all(part in message for part, message in zip(expected, report["skipped_files"], strict=True))
    sheet.column_dimensions["B"].hidden = True
    assert "hidden columns" in check_log(workbook)


def test_a_merged_cell_replaces_the_values_that_it_covers(check_log):
    workbook = create_workbook()
    workbook.active["C3"] = 5
    workbook.active.merged_cells.add("C2:C9")
    assert_complete(report := check_log(workbook))
    assert report["columns"][1]["min"] == 80


@pytest.mark.parametrize("layout", ["hour 24", "filled time", "two timestamps", "merged date", "date once a day"])
@pytest.mark.parametrize("time_format", ["hh:mm", "[h]:mm"])
def test_a_date_and_a_time_column_are_joined(check_log, layout, time_format):
    def list_cells(hour, time):
        return {
            "hour 24": [(time - datetime.timedelta(hours=1)).date(), (time.hour or 24) / 24],
            "filled time": [time.date(), hour / 24 - 1e-11],
            "two timestamps": [time, time],
            "merged date": [time.date(), time.time()],
            "date once a day": [time.date() if hour in (1, 24, 48, 72) else None, time.time()],
        }[layout]

    rows = [[*list_cells(hour, time), hour, 80, -1] for hour, time in zip(HOURS, TIMES, strict=True)]
    workbook = create_workbook(rows, ["date", *HEADER])
    set_number_format(workbook, "A", "dd.mm.yyyy")
    set_number_format(workbook, "B", time_format)
    if layout == "merged date":
        workbook.active.merge_cells("A25:A48")
    assert_complete(check_log(workbook, 'format.date_column = "date"'))


@pytest.mark.parametrize("stored_result", [b"", b"0"])
def test_a_formula_that_was_never_calculated_is_refused(check_log, stored_result):
    def store_results(results):
        source = zipfile.ZipFile(io.BytesIO(save_workbook(create_workbook([[time, 777, 80, -1] for time in TIMES]))))
        parts = {name: source.read(name) for name in source.namelist()}
        for result in results:
            name = "xl/worksheets/sheet1.xml"
            parts[name] = parts[name].replace(b"<v>777</v>", b"<f>ROW()</f><v>%s</v>" % result, 1)
        return create_zip(parts.items())

    assert "formula never calculated" in check_log(store_results([stored_result] * 72))
    assert_complete(check_log(store_results([b"0", b"73"] * 36)))


@pytest.mark.parametrize("number_format", ["yyyy-mm-dd hh:mm", "yyyy-mm-dd"])
def test_init_finds_a_time_column_that_starts_at_midnight(binary, tmp_path, number_format):
    workbook = create_workbook([[time, 1, 80, -1] for time in [START, *TIMES]], ["READ_DATE", *HEADER[1:]])
    set_number_format(workbook, "A", number_format)
    workbook.save(tmp_path / "log.xlsx")
    subprocess.run([binary, "init", "log.xlsx"], cwd=tmp_path, capture_output=True, check=True)
    assert 'timestamp = "READ_DATE"' in (tmp_path / "site.toml").read_text()


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_every_part_of_an_archive_is_read_or_named(check_log):
    lines = [f"{time},{hour},80,-1\n" for hour, time in zip(HOURS, TIMES, strict=True)]
    texts = [",".join(HEADER) + "\n" + "".join(lines[start : start + 24]) for start in (0, 24, 48)]
    for encoding in ["utf-8", "utf-8-sig", "utf-16"]:
        for ending in ["\n", ""]:
            assert_complete(check_log(b"".join(gzip.compress((text[:-1] + ending).encode(encoding)) for text in texts)))
    joined = "".join(texts).encode()
    assert_complete(check_log(gzip.compress(joined[:100]) + gzip.compress(joined[100:]) + bytes(512)))
    assert_complete(check_log(create_zip([("day.csv", text) for text in texts])))
    days = [create_zip([("logs\\day.csv", text)]) for text in texts]
    with tarfile.open(fileobj=(output := io.BytesIO()), mode="w:gz") as archive:
        for index, day in enumerate(days):
            (member := tarfile.TarInfo(f"./{index}.zip")).size = len(day)
            archive.addfile(member, io.BytesIO(day))
    assert_complete(check_log(output.getvalue()))
    assert "concatenated" in check_log(b"".join(days))["skipped_files"][0]


def create_dated_workbook(start, day_count, create_cell):
    times = (datetime.datetime(*start) + datetime.timedelta(hours=hour) for hour in range(24 * day_count))
    return create_workbook([[create_cell(time), time.hour, 80, -1] for time in times])


@pytest.mark.parametrize("pattern", ["%d/%m/%Y %H:%M", "%m/%d/%Y %H:%M"])
@pytest.mark.parametrize(
    ("start", "day_count"), [((2024, 2, 1), 29), ((2024, 1, 1), 366), ((2023, 12, 20), 15), ((2024, 2, 3), 7)]
)
def test_dates_whose_day_and_month_a_spreadsheet_swapped_are_refused(check_log, start, day_count, pattern):
    def create_cell(time):
        return time.replace(month=time.day, day=time.month) if time.day <= 12 else time.strftime(pattern)

    workbook = create_dated_workbook(start, day_count, create_cell)
    for config in ["", f"format.timestamp_format = '{pattern}'"]:
        assert "day and month" in check_log(workbook, config)


@pytest.mark.parametrize(("start", "day_count"), [((2024, 2, 1), 29), ((2023, 12, 20), 13), ((2024, 2, 3), 1)])
def test_correct_date_cells_beside_text_dates_are_read(check_log, start, day_count):
    workbook = create_dated_workbook(start, day_count, lambda time: time if time.day <= 12 else f"{time:%d/%m/%Y %R}")
    # One date alone has the cells of another that was swapped.
    config = "format.date_order = 'day_first'" if day_count == 1 else ""
    assert check_log(workbook, config)["transition_count"] == 24 * day_count - 1


def create_daily_workbooks(days, is_swapped):
    def create_cell(time):
        if time.day > 12:
            return f"{time:%d/%m/%Y %R}"
        return time.replace(month=time.day, day=time.month) if is_swapped else time

    workbooks = {day: create_dated_workbook((2024, 2, day), 1, create_cell) for day in days}
    return create_zip((f"{day}.xlsx", save_workbook(workbook)) for day, workbook in workbooks.items())


def test_swapped_dates_in_daily_workbooks_are_refused(check_log):
    assert "day and month" in check_log(create_daily_workbooks(range(1, 30), is_swapped=True))
    assert check_log(create_daily_workbooks(range(1, 30), is_swapped=False))["transition_count"] == 24 * 29 - 1


def test_correct_workbooks_of_separate_periods_may_differ_in_date_format(check_log):
    march = create_dated_workbook((2024, 3, 5), 4, lambda time: time)
    june = create_dated_workbook((2024, 6, 13), 18, lambda time: f"{time:%d/%m/%Y %R}")
    report = check_log(create_zip([("march.xlsx", save_workbook(march)), ("june.xlsx", save_workbook(june))]))
    assert report["transition_count"] == 24 * 22 - 2


def test_swapped_daily_workbooks_without_a_text_date_are_refused(check_log):
    assert "day and month" in check_log(create_daily_workbooks(range(1, 11), is_swapped=True))
    assert "day and month" in check_log(create_daily_workbooks([1, 2, 3, 5, 6, 7], is_swapped=True))
    assert check_log(create_daily_workbooks(range(1, 11), is_swapped=False))["transition_count"] == 24 * 10 - 1


@pytest.mark.parametrize("days", [[3], [3, 4]])
def test_one_or_two_swapped_daily_workbooks_are_not_misdated(check_log, days):
    report = check_log(create_daily_workbooks(days, is_swapped=True))
    if isinstance(report, str):
        assert "day and month" in report
    elif not report["first_timestamp"].startswith("2024-02-03"):
        pytest.fail(f"3 February was read as {report['first_timestamp']}")


def test_a_swapped_sheet_of_daily_values_beside_another_export_is_not_misdated(check_log):
    def check_daily_loads(dates):
        sheet = save_workbook(create_workbook([[date, 1] for date in dates], header=["timestamp", "load"]))
        files = create_zip([("hourly.csv", "timestamp,supply,reward\n" + lines), ("daily.xlsx", sheet)])
        return check_log(files, "format.columns.load.hold_seconds = 86400")

    days = [datetime.datetime(2024, 2, day) for day in range(1, 11)]
    lines = "".join(f"{day.replace(hour=hour)},80,-1\n" for day in days for hour in range(24))
    assert check_daily_loads(days)["transition_count"] == 239
    report = check_daily_loads(day.replace(month=day.day, day=day.month) for day in days)
    if isinstance(report, str):
        assert "day and month" in report
    elif report["transition_count"] != 239:
        pytest.fail(f"the swapped dates leave {report['transition_count']} transitions")


def test_monthly_workbooks_beside_another_export_are_read(check_log):
    days = [create_dated_workbook((2024, month, 1), 1, lambda time: time) for month in range(1, 5)]
    text = "timestamp,load,supply,reward\n2024-01-15 00:00,1,80,-1\n2024-01-15 01:00,1,80,-1\n"
    members = [("other.csv", text), *((f"{index}.xlsx", save_workbook(day)) for index, day in enumerate(days))]
    assert check_log(create_zip(members))["transition_count"] == 4 * 23 + 1


@pytest.mark.parametrize("is_workbook", [False, True])
def test_a_sheet_of_monthly_values_beside_another_export_is_read(check_log, is_workbook):
    monthly = create_workbook([[datetime.datetime(2024, month, 1), 1, 80, -1] for month in range(1, 6)])
    text = "timestamp,load,supply,reward\n2024-01-15 00:00,1,80,-1\n2024-01-15 01:00,1,80,-1\n"
    workbook = save_workbook(create_dated_workbook((2024, 1, 15), 1, lambda time: time))
    members = [("other.xlsx", workbook) if is_workbook else ("other.csv", text), ("m.xlsx", save_workbook(monthly))]
    assert check_log(create_zip(members))["transition_count"] == (23 if is_workbook else 1)


@pytest.mark.parametrize("day_count", [4, 31])
def test_a_year_of_monthly_values_beside_an_export_of_january_is_read(check_log, day_count):
    rows = [[datetime.datetime(2024, month, 1), 1] for month in range(1, 13)]
    sheet = save_workbook(create_workbook(rows, header=["timestamp", "load"]))
    times = [datetime.datetime(2024, 1, 1) + datetime.timedelta(hours=hour) for hour in range(24 * day_count)]
    text = "timestamp,supply,reward\n" + "".join(f"{time},80,-1\n" for time in times)
    files = create_zip([("hourly.csv", text), ("monthly.xlsx", sheet)])
    assert check_log(files, "format.columns.load.hold_seconds = 2700000")["transition_count"] == len(times) - 1
