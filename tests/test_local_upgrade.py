"""`pessimist local` continues in the output directories of earlier releases. See create_local_fixture.py."""

import json
import tarfile
from pathlib import Path

import pytest
from local_night import WAIT_FOR_ALL_SITES, run_night
from operations.deployment import SETTINGS


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_night_continues_the_ledger_of_an_earlier_release(binary: Path, tmp_path: Path, release: str) -> None:
    with tarfile.open(Path(__file__).parent / f"fixtures/local-{release}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    earlier = json.loads((tmp_path / "out/ledger.json").read_text())
    options = (WAIT_FOR_ALL_SITES, "--settings", json.dumps(SETTINGS), "--rounds", "2")
    night = run_night(binary, tmp_path / "task", tmp_path / "out", *options)
    assert night.process.returncode == 0, night.read_log()
    ledger = night.read_json("ledger.json")
    for name in ("versions", "rounds", "uploads"):
        assert earlier[name] and len(ledger[name]) > len(earlier[name])
        for expected, record in zip(earlier[name], ledger[name], strict=False):
            assert record.items() >= expected.items()
    assert ledger["rounds"][-1]["status"] == "published"
