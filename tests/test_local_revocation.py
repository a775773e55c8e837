"""`pessimist local` after one of its sites is revoked or removed."""

import json
import signal
import subprocess
from pathlib import Path

from local_night import WAIT_FOR_ALL_SITES, Night, run_night
from operations.deployment import SETTINGS, SITES, create_rows, write_log, write_task_directory

from tools.harness.cluster import wait_until

OPTIONS = (WAIT_FOR_ALL_SITES, "--replicas", "1", "--settings", json.dumps(SETTINGS), "--rounds")


def test_nights_continue_without_a_revoked_site(binary: Path, tmp_path: Path) -> None:
    task, output = tmp_path / "task", tmp_path / "out"
    write_task_directory(task)
    for site in SITES:
        write_log(task / f"sites/{site}.csv", create_rows(site))
    revoked_site, *other_sites = sorted(SITES)
    first = run_night(binary, task, output, *OPTIONS, "3")
    assert first.process.returncode == 0, first.read_log()
    revoked_files = [output / "sites" / revoked_site / name for name in ("release.json", "policy.onnx")]
    assert any(path.exists() for path in revoked_files)

    with Night(binary, task, output, *OPTIONS, "100000") as night:
        night.wait_for_text("round 2/")
        subprocess.run(
            [binary, "sites", "revoke", revoked_site, "--credentials", output / "state/operator"], check=True
        )
        night.wait_for_text("continuing without it")
        wait_until(
            lambda: [site["id"] for site in night.read_json("cluster.json")["sites"]] == other_sites,
            "cluster.json lists only the other sites",
        )
        night.process.send_signal(signal.SIGINT)
        night.wait_for_exit()

    night = run_night(binary, task, output, *OPTIONS, "3")
    assert night.process.returncode == 0 and "restarting it" not in night.read_log(), night.read_log()
    [result] = [site for site in night.read_json("summary.json")["sites"] if site["id"] == revoked_site]
    assert (result["adopted"], result["reason"]) == (False, "the site is revoked")
    assert not any(path.exists() for path in revoked_files)


def test_site_without_a_log_keeps_no_page_about_its_removed_policy(binary: Path, tmp_path: Path) -> None:
    task, output = tmp_path / "task", tmp_path / "out"
    write_task_directory(task)
    for site in SITES:
        write_log(task / f"sites/{site}.csv", create_rows(site))
    for expected in (True, False):
        night = run_night(binary, task, output, *OPTIONS, "3")
        assert night.process.returncode == 0, night.read_log()
        assert [(output / "sites/north" / name).exists() for name in ("policy.onnx", "plant.html")] == [expected] * 2
        (task / "sites/north.csv").unlink(missing_ok=True)
