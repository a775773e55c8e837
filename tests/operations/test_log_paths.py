"""The paths from which a site reads its log."""

import time

from deployment import SITE_CONFIG, create_rows, write_log
from test_agent_recovery import show_policy

from tools.harness.cluster import wait_until


def test_config_without_any_log_names_the_missing_keys(deployment):
    (deployment.root / "site.toml").write_text('data_directory = "data"')
    error = deployment.run_process("check-log", "task/task.toml", "--config", "site.toml").stderr
    assert "`logs` or [source]" in error and "recorded" not in error


def test_rows_with_a_future_date_do_not_hide_an_old_log(cluster):
    today_row = int(time.time() - 1_700_000_100) // 300
    cluster.prepare_site("north")
    rows = create_rows("north", 600, today_row - 30 * 288 - 600) + create_rows("north", 2, today_row + 3650 * 288)
    write_log(cluster.root / "north/logs/log.csv", rows)
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    cluster.wait_for_health("north", "log_age_days", lambda days: days is not None)
    assert cluster.get_site("north")["health"]["log_age_days"] == 30


def test_log_directory_that_has_lost_its_files_keeps_the_policy(cluster):
    directory = cluster.root / "north"
    cluster.prepare_site("north")
    (directory / "site.toml").write_text(SITE_CONFIG.replace('["logs"]', '["logs", "share"]'))
    (directory / "share").mkdir()
    write_log(directory / "share/log.csv", create_rows("north", 600, 600))
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.stop_process("north")
    policy, checked_at_ms = (directory / "data/released/policy.onnx").read_bytes(), time.time() * 1000
    (directory / "share/log.csv").unlink()
    cluster.start_agent("north")
    wait_until(lambda: show_policy(cluster)["installed"]["checked_at_ms"] > checked_at_ms, "a derivation")
    assert show_policy(cluster)["installed"]["problem"]
    assert (directory / "data/released/policy.onnx").read_bytes() == policy
    result = cluster.run_process("check-log", "../task/task.toml", "--config", "site.toml", machine="north")
    assert result.returncode == 1 and "remove it from `logs`" in result.stderr
