"""The record of a campaign: one JSON object per line, gzip-compressed, in the order of completion.

Every event has a `type` and a `time` in seconds on one monotonic clock.

| Type | Fields |
|---|---|
| `setup` | `format_version`, `site_count`, `agents`, `score_sign`, `replicas` (absent on other machines) |
| `staging` | `pilots`: the operator is about to stage releases at these sites |
| `file` | `site`, `round`, `hash`, `base_version`, `defect`: a file that a site is about to send |
| `call` | `client`, `key_index`, `node`, `method`, `path`, `query`, `request`, `started`, `status`, `body`, ... |
| `command` | `changes`, `started`, `is_acknowledged`: a command of the CLI, and the value that it gives each setting |
| `copies` | `hash`, `count`, `replica_count`: the intact files of an upload, at a time when it was pending |
| `restore` | `saved_at`: a new epoch begins, which must have everything that was acknowledged before that time |
| `force` | none: the operator is about to force the end of that restore |
| `fault` | `name`, `phase`, `targets` |
| `heal` | `name` |
| `unmet` | `promise`, `message`: a scenario did not get the result that it requires |
| `lag` | `seconds`: the clients' own event loop was this late, so their timeouts say little about the cluster |
| `audit` | `nodes`, `scores`, `wall_time`: the load has stopped, and each of `nodes` is now asked for everything |
| `policy` | `version`, `digest`, `action`: what the reference command, or the fleet check, sees of its ONNX file |
| `health` | `name`, `expected`, `reports`: the injected problems of each node, and what each source reported |
| `advice` | `site`, `row`, `answer`, `installed_hash`, `policy`: one row of `advise --live` |
"""

import gzip
import heapq
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

FORMAT_VERSION = 2
# These events concern every task.
CLUSTER_EVENT_TYPES = {"fault", "heal", "restore", "force", "lag"}


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = gzip.open(path, "wt", compresslevel=1)
        self.further_recorders: list[Recorder] = []

    def record_event(self, event_type: str, **fields: Any) -> None:
        self._file.write(json.dumps({"type": event_type, "time": time.monotonic(), **fields}) + "\n")
        if event_type in CLUSTER_EVENT_TYPES:
            for recorder in self.further_recorders:
                recorder.record_event(event_type, **fields)

    def close(self) -> None:
        self._file.close()


def read_history(path: Path) -> Iterator[Json]:
    with gzip.open(path, "rt") as file:
        yield from map(json.loads, file)


def merge_histories(paths: list[Path]) -> Iterator[Json]:
    """The processes that wrote `paths` must have run on one machine, where they share the monotonic clock."""
    return heapq.merge(*map(read_history, paths), key=lambda event: event["time"])
