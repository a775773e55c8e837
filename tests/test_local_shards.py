"""`pessimist local --shards`."""

import json
from pathlib import Path

from local_night import run_night
from operations.deployment import SETTINGS, SITES, create_rows, write_log, write_task_directory


def test_each_night_has_its_own_shards(binary: Path, tmp_path: Path) -> None:
    task, output = tmp_path / "task", tmp_path / "out"
    write_task_directory(task)
    for site in SITES:
        write_log(task / f"sites/{site}.csv", create_rows(site))
    for shard_count in ["2", "1"]:
        night = run_night(
            binary, task, output, "--settings", json.dumps(SETTINGS), "--rounds=3", "--shards", shard_count
        )
        assert night.process.returncode == 0, night.read_log()
    changes = json.dumps(night.read_json("ledger.json")["changes"])
    assert [changes.count(name) for name in ("shard-1", "shard-2")] == [3, 2], changes
