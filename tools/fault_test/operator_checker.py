"""Checks the promises of docs/operate.md about releases, runs and settings."""

import bisect
import re
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

from .history import Json

DEFAULT_VALUES = {"release-hold": False, "schedule": None, "status": "active"}


class Access(NamedTuple):
    started: float
    finished: float
    value: Any
    is_acknowledged: bool = True


class OperatorChecker:
    def __init__(self, require: Callable[[object, str, str], None]) -> None:
        self._require = require
        # The writes and reads of each setting, by the path that changes it.
        self._writes: dict[str, list[Access]] = defaultdict(list)
        self._reads: dict[str, list[Access]] = defaultdict(list)
        self._releases: dict[int, Json] = {}
        # Element n is the time at which a reply first announced release n + 1 or a later one.
        self._release_times: list[float] = []
        self._refused_releases: list[Json] = []
        self._started_runs: list[tuple[str, int]] = []
        self._cancelled_runs: set[int] = set()
        self._runs: dict[int, Json] = {}

    def was_suspended(self, site: str, start: float, end: float) -> bool:
        """Returns true if the site can have been suspended at some time between `start` and `end`."""
        return "suspended" in self._find_possible_values(f"/v1/sites/{site}/status", start, end)

    def _find_possible_values(self, path: str, start: float, end: float) -> set[Any]:
        """Returns the last value acknowledged before `start`, and those sent later. An older attempt has no effect."""
        writes = [write for write in self._writes.get(path, []) if write.started < end]
        starts = [write.started for write in writes if write.is_acknowledged and write.finished < start]
        values = {write.value for write in writes if write.finished >= max(starts, default=0)}
        return values if starts else values | {DEFAULT_VALUES[path.split("/")[-1]]}

    def process_call(self, call: Json) -> None:
        method, path, status, request, body = (call[key] for key in ("method", "path", "status", "request", "body"))
        if method != "GET" and re.fullmatch(r"/v1/(release-hold|schedule|sites/.+/status)", path):
            value = request and next(request[key] for key in ("held", "status", "start_time") if key in request)
            self._writes[path].append(Access(call["started"], call["time"], value, status in (200, 204)))
        elif match := re.fullmatch(r"/v1/runs/(\d+)/cancel", path):
            self._cancelled_runs.add(int(match[1]))
        elif (method, path, status) == ("POST", "/v1/releases", 409):
            self._refused_releases.append(request)
        elif status != 200 or body is None:
            return
        elif (method, path) == ("POST", "/v1/releases"):
            self._require(request.items() <= body.items(), "operator", f"the release {request} got {body}")
            self._observe_release(call, body)
        elif (method, path) == ("POST", "/v1/runs"):
            self._started_runs.append((request["request_id"], body["run"]))
        elif path == "/v1/runs":
            self._runs |= {run["run"]: run for run in body}
        elif path == "/v1/poll":
            self._observe_view(call, {f"/v1/sites/{call['client']}/status": body["site_status"]})
        elif path == "/v1/status":
            start_time = (body.get("schedule") or {}).get("start_time")
            self._observe_view(call, {"/v1/release-hold": body["state"]["release_held"], "/v1/schedule": start_time})

    def _observe_view(self, call: Json, settings: Json) -> None:
        release = call["body"].get("release")
        number, announced = release["release"] if release else 0, bisect.bisect(self._release_times, call["started"])
        self._require(number >= announced, "P4", f"got release {number} after release {announced}")
        if release:
            self._observe_release(call, release)
        for path, value in settings.items():
            if path in self._writes:
                self._reads[path].append(Access(call["started"], call["time"], value))

    def _observe_release(self, call: Json, release: Json) -> None:
        first = self._releases.setdefault(release["release"], release)
        self._require(first == release, "P1", f"the release {first} changed to {release}")
        self._release_times += [call["time"]] * (release["release"] - len(self._release_times))

    def check_final_state(self, ledger: Json) -> None:
        self._check_settings()
        self._check_releases(ledger)
        self._check_runs(ledger)

    def _check_settings(self) -> None:
        for path, reads in self._reads.items():
            for read in reads:
                values = self._find_possible_values(path, read.started, read.finished)
                message = f"{path} reads {read.value} at {read.started}, but the operator had set {values}"
                self._require(read.value in values, "operator", message)

    def _check_releases(self, ledger: Json) -> None:
        releases = {release["release"]: release for release in ledger["releases"]}
        self._require(list(releases) == list(range(1, len(releases) + 1)), "P1", f"the releases are {list(releases)}")
        for number, release in self._releases.items():
            self._require(releases.get(number) == release, "P1", f"announced release {number} is missing or changed")
        for request in self._refused_releases:
            version = releases.get(request["release"], request)["version"]
            self._require(version != request["version"], "operator", f"the release {request} was refused for no reason")
        for number, release in releases.items():
            if run := self._runs.get(release.get("run")):
                score = ledger["versions"][release["version"]]["score"]
                scores = [item["score"] for item in ledger["versions"] if item["run"] == run["run"] and item["round"]]
                is_best = run["status"] == "completed" and score == max(scores, default=None)
                self._require(is_best, "operator", f"release {number} is not the best version of a completed run")
                previous_score = ledger["versions"][releases.get(number - 1, release)["version"]]["score"]
                self._require(score >= previous_score, "operator", f"run {run['run']} replaced a better release")

    def _check_runs(self, ledger: Json) -> None:
        triggers = [str(run["trigger"]) for run in self._runs.values()]
        self._require(len(set(triggers)) == len(triggers), "operator", "one request or night started two runs")
        for request_id, number in self._started_runs:
            is_kept = self._runs.get(number, {}).get("trigger") == {"manual": {"request_id": request_id}}
            self._require(is_kept, "operator", f"acknowledged run {number} is missing or has another trigger")
        for number, run in self._runs.items():
            round_count = sum(record["run"] == number for record in ledger["rounds"])
            is_complete = run["status"] == "completed" and round_count == run["round_count"]
            is_cancelled = run["status"] == "cancelled" and number in self._cancelled_runs
            message = f"run {number} ended {run['status']} after {round_count} rounds: {run.get('detail')}"
            self._require(is_complete or is_cancelled, "operator", message)
