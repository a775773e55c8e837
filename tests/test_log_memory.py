"""The memory that `check-log` needs for held values, under a limit on its address space."""

import subprocess

TAGS = [*(f"sensor_{index}" for index in range(98)), "setpoint", "reward"]


def write_site(directory, tags, lines, step_seconds, hold_seconds):
    observations = ", ".join(f'{{ name = "{tag}", min = 0, max = 150 }}' for tag in tags[:-2])
    (directory / "task.toml").write_text(
        f'name = "test"\nstep_seconds = {step_seconds}\ndiscount = 0.9\nobservations = [{observations}]\n'
        'actions = [{ name = "setpoint", min = 0, max = 150 }]\n'
    )
    (directory / "site.toml").write_text(f"format.hold_seconds = {hold_seconds}\n")
    text = "".join(f"{tag},{1_705_276_800 + seconds},{value}\n" for tag, seconds, value in lines)
    (directory / "log.csv").write_text("tag,timestamp,value\n" + text)


def list_lines(tags, step_count, interval_seconds, tag_delay_seconds):
    for step in range(step_count):
        for index, tag in enumerate(tags):
            yield tag, interval_seconds * step + tag_delay_seconds * index, 50.1 + (7 * step + index) % 31


def check_log(binary, directory, limit_megabytes):
    command = ["prlimit", f"--as={limit_megabytes << 20}", "--core=0", binary, "check-log", "task.toml", "log.csv"]
    return subprocess.run([*command, "--config", "site.toml"], cwd=directory, capture_output=True, text=True)


def test_values_with_their_own_timestamps_fit_or_are_refused(binary, tmp_path):
    # A full row for each line would take 400 MB.
    write_site(tmp_path, TAGS, list_lines(TAGS, 10_000, 300, -2), 300, 900)
    result = check_log(binary, tmp_path, 350)
    # The steps start at the setpoint's changes, and the first of those precedes the sensors.
    assert result.stdout.startswith("9998 transitions"), result.stderr
    for limit_megabytes in range(150, 250, 25):
        result = check_log(binary, tmp_path, limit_megabytes)
        assert result.returncode == 0 or "the memory is full" in result.stderr, (limit_megabytes, result.stderr)


def test_a_log_that_becomes_dense_while_it_is_read_keeps_its_values(binary, tmp_path):
    tags = TAGS[-20:]
    write_site(tmp_path, tags, list_lines(tags, 60_000, 300, 0), 300, 900)
    held = check_log(binary, tmp_path, 350)
    (tmp_path / "site.toml").write_text("")
    assert (held.returncode, held.stdout) == (0, check_log(binary, tmp_path, 350).stdout)


def test_a_hold_time_that_gives_too_many_rows_is_refused(binary, tmp_path):
    for day_count, expected in [(1460, "the memory is full"), (25_000, "over the limit")]:
        write_site(tmp_path, TAGS[-3:], list_lines(TAGS[-3:], day_count, 86_400, 0), 1, 86_400)
        result = check_log(binary, tmp_path, 1000)
        assert result.returncode == 1 and expected in result.stderr and "hold_seconds gives" in result.stderr


def test_a_log_is_reported_although_the_variation_analysis_does_not_fit(binary, tmp_path):
    tags = TAGS[-22:]
    write_site(tmp_path, tags, list_lines(tags, 100_000, 300, 0), 300, 900)
    outputs = ""
    for limit_megabytes in range(160, 1000, 30):
        result = check_log(binary, tmp_path, limit_megabytes)
        assert result.returncode == 0 or "the memory is full" in result.stderr, (limit_megabytes, result.stderr)
        outputs += result.stdout
        if "setpoint: varies by" in result.stdout:
            break
    assert "cannot be measured: the memory is full" in outputs and "setpoint: varies by" in outputs
