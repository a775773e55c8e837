"""`pessimist local` in a copy of its output directory."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from local_night import WAIT_FOR_ALL_SITES, Night, run_night
from operations.deployment import SETTINGS, SITES, create_rows, write_log, write_task_directory

OPTIONS = (WAIT_FOR_ALL_SITES, "--settings", json.dumps(SETTINGS), "--rounds")


def test_nights_in_an_output_directory_and_in_its_copy_run_apart(binary: Path, tmp_path: Path) -> None:
    task, original, copy = tmp_path / "task", tmp_path / "out", tmp_path / "copy"
    write_task_directory(task)
    for site in SITES:
        write_log(task / f"sites/{site}.csv", create_rows(site))
    first = run_night(binary, task, original, *OPTIONS, "3")
    assert first.process.returncode == 0, first.read_log()
    versions = first.read_json("ledger.json")["versions"]
    shutil.copytree(original, copy, symlinks=True)

    subprocess.run([binary, "policy", "withdraw", "--config", copy / "state/sites/north/site.toml"], check=True)
    assert [(output / "sites/north/policy.onnx").exists() for output in (original, copy)] == [True, False]

    # The copy must not dial the original's replicas at the addresses in its own stored membership.
    with Night(binary, task, original, *OPTIONS, "100000") as running:
        running.wait_for_text("round 2/")
        with Night(binary, task, copy, *OPTIONS, "3") as night:
            assert night.process.wait(120) == 0, night.read_log()
        assert running.process.poll() is None, running.read_log()
    ledger = night.read_json("ledger.json")
    assert ledger["versions"][: len(versions)] == versions and len(ledger["versions"]) == len(versions) + 3
    assert list(tmp_path.glob("*/state/replica-*/data/consensus.*")) == []


@pytest.fixture(scope="module")
def output_directory(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("night")
    write_task_directory(directory / "task")
    for site in SITES:
        write_log(directory / f"task/sites/{site}.csv", create_rows(site))
    night = run_night(binary, directory / "task", directory / "out", *OPTIONS, "3")
    assert night.process.returncode == 0, night.read_log()
    assert (directory / "out/sites/north/policy.onnx").exists()
    return directory / "out"


def test_link_to_a_site_config_acts_on_its_target(binary: Path, output_directory: Path, tmp_path: Path) -> None:
    copy, link = tmp_path / "copy", tmp_path / "site.toml"
    shutil.copytree(output_directory, copy, symlinks=True)
    link.symlink_to("copy/state/sites/north/site.toml")
    assert "Installed: release" in subprocess.check_output([binary, "policy", "show"], cwd=tmp_path, text=True)
    subprocess.run([binary, "policy", "withdraw", "--config", link], check=True)
    assert [(output / "sites/north/policy.onnx").exists() for output in (output_directory, copy)] == [True, False]


def test_withdrawal_removes_the_policy_of_a_dereferenced_copy(
    binary: Path, output_directory: Path, tmp_path: Path
) -> None:
    copy = tmp_path / "copy"
    shutil.copytree(output_directory, copy)
    subprocess.run([binary, "policy", "withdraw", "--config", copy / "state/sites/north/site.toml"], check=True)
    assert not (copy / "sites/north/policy.onnx").exists()
    assert (copy / "sites/south/policy.onnx").exists()
    subprocess.run([binary, "policy", "resume"], cwd=copy / "state/sites/north", check=True)
    for name in ("policy.onnx", "release.json"):
        assert (copy / "sites/north" / name).read_bytes() == (output_directory / "sites/north" / name).read_bytes()
