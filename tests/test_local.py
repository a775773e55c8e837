"""`pessimist local`, end to end."""

import io
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow.csv
import pyarrow.parquet
import pytest
from local_night import WAIT_FOR_ALL_SITES, Night, generate_fleet, run_night
from operations.deployment import NEW_SENSOR, SETTINGS, SITES, TASK, create_rows, write_log, write_task_directory

from tools.harness.cluster import wait_until
from tools.harness.ledger import check_ledger


@pytest.fixture(scope="module")
def original_fleet(binary, tmp_path_factory):
    return generate_fleet(binary, tmp_path_factory.mktemp("original") / "fleet")


@pytest.fixture
def fleet(original_fleet, tmp_path):
    return shutil.copytree(original_fleet, tmp_path / "fleet")


def list_site_logs(fleet):
    return sorted((fleet / "sites").iterdir())


def test_second_night_continues_the_ledger_with_a_site_removed_and_a_port_taken(binary, fleet, tmp_path):
    first = run_night(binary, fleet, tmp_path / "out", "--rounds", "6", WAIT_FOR_ALL_SITES)
    assert first.process.returncode == 0, first.read_log()
    assert first.list_live_pids() == []
    summary, first_ledger = first.read_json("summary.json"), first.read_json("ledger.json")
    assert summary["final_version"] + summary["rounds_refused"] == len(summary["round_seconds"]) == 6
    assert 0 < summary["upload_bytes_max"] <= 1_000_000
    command = [binary, "evaluate", fleet, tmp_path / "out/policy.onnx", "--json"]
    evaluation = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
    assert evaluation["score"] > evaluation["own_operators"]
    assert summary["format_version"] == first.read_json("cluster.json")["format_version"] == 1
    assert [site["id"] for site in summary["sites"]] == [log.stem for log in list_site_logs(fleet)]

    removed_site_directory = tmp_path / "out/sites" / list_site_logs(fleet)[0].stem
    assert (removed_site_directory / "policy.onnx").exists()
    list_site_logs(fleet)[0].unlink()
    host, port = first.read_json("cluster.json")["replicas"][0]["address"].split(":")
    with socket.create_server((host, int(port))):
        second = run_night(binary, fleet, tmp_path / "out", "--rounds", "2")
    assert second.process.returncode == 0, second.read_log()
    ledger = second.read_json("ledger.json")
    check_ledger(ledger)
    assert ledger["versions"][: len(first_ledger["versions"])] == first_ledger["versions"]
    assert [entry["roster_size"] for entry in ledger["rounds"]] == [5] * 6 + [4] * 2
    assert not (removed_site_directory / "policy.onnx").exists()
    assert not (removed_site_directory / "release.json").exists()


def test_run_survives_sigkill_of_the_leader_and_of_a_site(binary, fleet, tmp_path):
    with Night(binary, fleet, tmp_path / "out", "--rounds", "12") as night:
        night.wait_for_text("round 2/12")
        command = [binary, "status", "--credentials", tmp_path / "out/state/operator", "--json"]
        leader = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)["leader"]
        cluster = night.read_json("cluster.json")
        [replica] = [entry for entry in cluster["replicas"] if f"/{leader}/" in entry["data_directory"]]
        killed_pids = {replica["pid"], cluster["sites"][0]["pid"]}
        for pid in killed_pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: len(set(night.list_live_pids()) - killed_pids) == 8, "both are restarted")
        assert night.wait_for_exit() == 0, night.read_log()
    ledger = night.read_json("ledger.json")
    check_ledger(ledger)
    assert len(ledger["rounds"]) == 12
    assert ledger["versions"][-1]["round"] > 3


def test_run_survives_sigkill_of_a_process_that_hosts_several_sites(binary, tmp_path):
    write_task_directory(tmp_path)
    for site in SITES:
        write_log(tmp_path / f"sites/{site}.csv", create_rows(site))
    options = ["--rounds", "12", "--site-processes", "1", "--settings", json.dumps(SETTINGS)]
    with Night(binary, tmp_path, tmp_path / "out", *options) as night:
        wait_until((tmp_path / "out/logs/sites/north.log").exists, "the first site")
        wait_until((tmp_path / "out/cluster.json").exists, "cluster.json")
        sites = night.read_json("cluster.json")["sites"]
        [pid] = {site["pid"] for site in sites}
        assert [site["id"] for site in sites] == SITES
        os.kill(pid, signal.SIGKILL)
        assert night.wait_for_exit() == 0, night.read_log()
    assert "host-1 stopped" in night.read_log()
    check_ledger(night.read_json("ledger.json"))
    for site in SITES:
        assert "derived the site policy" in (tmp_path / f"out/logs/sites/{site}.log").read_text()
        assert (tmp_path / f"out/sites/{site}/policy.onnx").exists()


def test_interrupt_cancels_the_run_and_stops_every_process(binary, fleet, tmp_path):
    with Night(binary, fleet, tmp_path / "out", "--rounds", "1000") as night:
        night.wait_for_text("round 2/1000")
        concurrent = subprocess.run([binary, "local", fleet, "--output", tmp_path / "out"], capture_output=True)
        assert b"another run is using" in concurrent.stderr
        night.process.send_signal(signal.SIGINT)
        assert night.wait_for_exit() != 0
    assert night.list_live_pids() == []
    assert night.read_json("summary.json")["status"] == "cancelled"
    check_ledger(night.read_json("ledger.json"))


def test_night_after_sigkill_of_the_launcher_completes(binary, fleet, tmp_path):
    with Night(binary, fleet, tmp_path / "out", "--rounds", "1000") as killed:
        killed.wait_for_text("round 2/1000")
    wait_until(lambda: not killed.list_live_pids(), "the children have exited")
    night = run_night(binary, fleet, tmp_path / "out", "--rounds", "2")
    assert night.process.returncode == 0, night.read_log()
    check_ledger(night.read_json("ledger.json"))


def test_bad_log_is_reported_and_does_not_stop_the_other_sites(binary, fleet, tmp_path):
    # With two of five, the quorum needs every other site, so no round can end without a slow one.
    bad_logs = list_site_logs(fleet)[:2]
    for bad_log in bad_logs:
        bad_log.write_bytes(bad_log.read_bytes()[:1000])
    night = run_night(binary, fleet, tmp_path / "out", "--rounds", "3")
    assert night.process.returncode == 0, night.read_log()
    for bad_log in bad_logs:
        [agent_log] = re.findall(rf"site {bad_log.stem} cannot train: .* \(see (.*)\)", night.read_log())
        assert f"cannot read {bad_log}" in Path(agent_log).read_text()
    assert {len(version["uploads"]) for version in night.read_json("ledger.json")["versions"][1:]} == {3}


def test_config_beside_a_log_describes_its_format(binary, fleet, tmp_path):
    log = list_site_logs(fleet)[0]
    table = pyarrow.parquet.read_table(log).rename_columns({"reward": "Gewinn"})
    log.unlink()
    pyarrow.csv.write_csv(table, fleet / "sites/Köln 1.2.csv")
    (fleet / "sites/Köln 1.2.toml").write_text('[format.columns]\nreward = { tag = "Gewinn", missing_values = ["?"] }')
    with Night(binary, fleet, tmp_path / "out", "--rounds", "1000") as night:
        agent_log = tmp_path / "out/logs/sites/Köln 1.2.log"
        night.wait_for_text("round 1/1000")
        outcome = wait_until(lambda: re.search("upload acknowledged|ERROR", agent_log.read_text()), "the site trained")
    assert outcome[0] == "upload acknowledged", agent_log.read_text()
    assert "ignoring" not in night.read_log()


def test_night_that_cannot_start_does_not_report_the_previous_run(binary, fleet, tmp_path):
    first = run_night(binary, fleet, tmp_path / "out", "--rounds", "1")
    assert first.read_json("summary.json")["status"] == "completed"
    (fleet / "reference.parquet").unlink()
    second = run_night(binary, fleet, tmp_path / "out", "--rounds", "1")
    assert second.process.returncode != 0
    assert "cannot import the reference log" in second.read_log()
    summary = second.read_json("summary.json")
    assert (summary["status"], summary["round_seconds"], summary["final_version"]) == ("failed", [], None)


def test_night_that_fails_early_or_is_killed_replaces_the_previous_summary(binary, fleet, tmp_path):
    output_directory = tmp_path / "out"
    assert run_night(binary, fleet, output_directory, "--rounds", "2").read_json("summary.json")["error"] is None
    config_path = list_site_logs(fleet)[0].with_suffix(".toml")
    config_path.write_text("[limit]\n")
    summary = run_night(binary, fleet, output_directory).read_json("summary.json")
    assert (summary["status"], summary["released_version"]) == ("failed", None)
    assert config_path.name in summary["error"]
    assert not (output_directory / "report.html").exists()
    assert (output_directory / "policy.onnx").exists()
    savings = subprocess.run([binary, "savings", "--summary", output_directory / "summary.json"], capture_output=True)
    assert savings.returncode == 1 and b"lists no site" in savings.stderr

    config_path.unlink()
    with Night(binary, fleet, output_directory, "--rounds", "1000") as killed:
        killed.wait_for_text("round 1/1000")
        second = subprocess.run([binary, "local", fleet, "--output", output_directory], capture_output=True, text=True)
        assert "another run is using" in second.stderr
    assert killed.read_json("summary.json")["status"] == "running"


def test_site_without_a_required_constant_does_not_stop_the_other_sites(binary, fleet, tmp_path):
    with (fleet / "task.toml").open("a") as task:
        task.write('\n[[inputs]]\nname = "fuel_price"\nmin = 0\nmax = 100\nper_site = true\n')
    # With two of five, the quorum needs every other site, so no round can end without a slow one.
    logs = list_site_logs(fleet)
    for log in logs[2:]:
        log.with_suffix(".toml").write_text("[constants]\nfuel_price = 30\n")
    night = run_night(binary, fleet, tmp_path / "out", "--rounds", "2")
    assert night.process.returncode == 0, night.read_log()
    assert {len(version["uploads"]) for version in night.read_json("ledger.json")["versions"][1:]} == {3}
    for log in logs[:2]:
        assert "fuel_price" in (tmp_path / f"out/logs/sites/{log.stem}.log").read_text()


def test_site_without_a_required_limit_does_not_stop_the_other_sites(binary, tmp_path):
    task = tmp_path / "task"
    write_task_directory(task)
    with (task / "task.toml").open("a") as file:
        file.write('\n[[constraints]]\nname = "capacity"\nexpression = "level"\nmax = 1000\nper_site = true\n')
    for site in SITES:
        write_log(task / f"sites/{site}.csv", create_rows(site))
        (task / f"sites/{site}.toml").write_text("limits.capacity.max = 900\n" * (site != "south"))
    night = run_night(binary, task, tmp_path / "out", "--settings", json.dumps(SETTINGS), "--rounds", "3")
    assert night.process.returncode == 0, night.read_log()
    assert "limits.capacity.max" in (tmp_path / "out/logs/sites/south.log").read_text()


def test_run_fails_when_too_few_logs_are_usable(binary, fleet, tmp_path):
    for log in list_site_logs(fleet)[:3]:
        log.write_bytes(b"")
    night = run_night(binary, fleet, tmp_path / "out")
    assert night.process.returncode != 0
    cause, summary = "3 of 5 sites cannot train, and a round needs 3", night.read_json("summary.json")
    assert cause in night.read_log() and cause in (tmp_path / "out/report.html").read_text()
    assert summary["status"] == "failed" and cause in summary["error"]
    assert night.list_live_pids() == []


def test_failing_reference_command_is_named_and_releases_nothing(binary, fleet, tmp_path):
    task = fleet / "task.toml"
    command = """command = ["sh", "-c", "echo '<b>no licence</b>' >&2; exit 3"]"""
    task.write_text(re.sub("builtin = .*", command, task.read_text()))
    night = run_night(binary, fleet, tmp_path / "out", "--rounds", "2")
    assert night.process.returncode != 0
    assert "no licence" in night.read_log()
    assert not (tmp_path / "out/policy.onnx").exists()
    assert "&lt;b&gt;no licence" in (tmp_path / "out/report.html").read_text()


def write_tank_task(directory, check_script="echo 1"):
    """Three sites and no reference log, so the first round's policy is untrained."""
    for site in SITES:
        write_log(directory / f"sites/{site}.csv", create_rows(site))
    (directory / "task.toml").write_text(TASK.replace('log = "reference.csv"', ""))
    (directory / "check.sh").write_text(check_script)
    return directory


def run_tank_night(binary, task, round_count, *options):
    options = ("--rounds", str(round_count), "--settings", json.dumps(SETTINGS), WAIT_FOR_ALL_SITES, *options)
    return run_night(binary, task, task.with_name("out"), *options)


def test_night_with_only_an_untrained_version_fails_and_writes_no_policy(binary, tmp_path):
    night = run_tank_night(binary, write_tank_task(tmp_path / "task"), 1)
    assert night.process.returncode == 1
    assert "no trained policy" in night.read_json("summary.json")["error"]
    assert list((tmp_path / "out").rglob("policy.onnx")) == []


def test_night_after_a_change_of_columns_is_not_compared_with_the_old_tasks_score(binary, tmp_path):
    task = write_tank_task(tmp_path / "task")
    assert run_tank_night(binary, task, 3).process.returncode == 0
    site_policy = (tmp_path / "out/sites/north/policy.onnx").read_bytes()
    (task / "task.toml").write_text((task / "task.toml").read_text() + NEW_SENSOR)
    (task / "check.sh").write_text("echo 1000")
    night = run_tank_night(binary, task, 3)
    summary = night.read_json("summary.json")
    assert night.process.returncode == 1 and summary["error"] in night.read_log()
    assert "policy.onnx" not in night.read_log() and summary["released_version"] is None
    assert not any(site["adopted"] or site["estimated_gain"] for site in summary["sites"])
    assert (tmp_path / "out/sites/north/policy.onnx").read_bytes() == site_policy

    assert run_tank_night(binary, task, 1, "--release-uncompared").process.returncode == 0
    assert onnxruntime.InferenceSession(tmp_path / "out/sites/north/policy.onnx").get_inputs()[0].shape[1] == 2


def test_lost_state_or_a_corrected_log_only_repeats_the_pretraining(binary, tmp_path):
    task, output_directory = write_tank_task(tmp_path / "task"), tmp_path / "out"
    rows = {site: create_rows(site, 20_010) for site in [*SITES, "east"]}
    for site, site_rows in rows.items():
        write_log(task / f"sites/{site}.csv", site_rows[:20_000])
    assert run_tank_night(binary, task, 3).process.returncode == 0

    (output_directory / "state/sites/north/data/learner.bin").unlink()
    with (output_directory / "state/sites/south/data/learner.bin").open("r+b") as file:
        file.seek(1000)
        file.write(b"corrupt")
    rows["west"][10_000]["reward"] -= 1
    for site, site_rows in rows.items():
        write_log(task / f"sites/{site}.csv", site_rows)
    night = run_tank_night(binary, task, 3)
    assert night.process.returncode == 0, night.read_log()
    logs = {site: (output_directory / f"logs/sites/{site}.log").read_text() for site in rows}
    assert [site for site, log in logs.items() if "reusing the pretrained networks" in log] == ["east"]
    assert all(log.count("derived the site policy") >= 2 and "ERROR" not in log for log in logs.values())


def test_agents_share_the_state_beside_a_site_policy_and_no_copy_is_deleted(binary, tmp_path):
    task = write_tank_task(tmp_path / "task")
    directory, link = tmp_path / "out/sites/north", tmp_path / "out/state/sites/north/data/released"
    # A copy of OUT that followed the link has two directories.
    for path in (directory, link):
        path.mkdir(parents=True)
        (path / "policy.trial.lock").write_text(path.name)
    assert run_tank_night(binary, task, 3).process.returncode == 0
    assert link.resolve() == directory.resolve()
    assert (directory / "policy.trial.lock").read_text() == "north"
    assert [path.read_text() for path in link.parent.glob("released.replaced-*/*")] == ["released"]


def test_first_night_on_unlike_plants_saves_cost_and_harms_none(binary, tmp_path):
    fleet, output_directory = tmp_path / "fleet", tmp_path / "out"
    options = ["--form", "field", "--sites", "8", "--scale", "0.5", "--seed", "300"]
    subprocess.run([binary, "generate", fleet, *options], check=True)
    night = run_night(binary, fleet, output_directory, "--rounds", "12", WAIT_FOR_ALL_SITES)
    assert night.process.returncode == 0, night.read_log()
    evaluation = json.loads(subprocess.check_output([binary, "evaluate", fleet, output_directory, "--json"]))
    assert evaluation["cost_change_percent"] < -0.5
    assert evaluation["worst_plant_cost_change_percent"] <= 1
    assert evaluation["worst_plant_violation_change_points"] <= 0.1
    for site, plant in zip(night.read_json("summary.json")["sites"], evaluation["plants"], strict=True):
        assert (site["id"], site["adopted"]) == (plant["site"], plant["control_percent"] > 0)
        assert plant["limit_excess_percent"] == 0
        assert not site["adopted"] or 0 < site["estimated_gain"]["lower"] < site["estimated_gain"]["upper"]


def test_pendulum_night_with_a_python_check_exports_a_policy_that_onnxruntime_reproduces(binary, tmp_path):
    task = tmp_path / "pendulum"
    generator = Path(__file__).parent.parent / "examples/generate.py"
    subprocess.run([sys.executable, generator, "pendulum", task, "--sites", "4", "--rows", "4000"], check=True)
    night = run_night(binary, task, tmp_path / "out", "--rounds", "4", WAIT_FOR_ALL_SITES)
    assert night.process.returncode == 0, night.read_log()
    check_ledger(night.read_json("ledger.json"))

    policy, log = tmp_path / "out/policy.onnx", list_site_logs(task)[0]
    definition = tomllib.loads((task / "task.toml").read_text())
    table = pyarrow.parquet.read_table(log)
    observations = np.stack([table[entry["name"]].to_numpy() for entry in definition["observations"]], axis=1)
    [expected] = onnxruntime.InferenceSession(policy).run(["action"], {"observation": observations.astype(np.float32)})
    advice = subprocess.check_output([binary, "advise", "--policy", policy, "--task", task / "task.toml", log])
    table = pyarrow.csv.read_csv(io.BytesIO(advice))
    is_answered = table["status"].to_numpy() == "ok"
    assert is_answered.mean() > 0.9
    actions = table[definition["actions"][0]["name"]].to_numpy()
    np.testing.assert_allclose(actions[is_answered], expected[is_answered, 0], atol=1e-3)
