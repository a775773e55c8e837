"""Checks the promises of docs/operate.md about releases, runs, settings, the membership and revocations."""

import bisect
import re
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

from .history import Json

DEFAULT_VALUES = {"release-hold": False, "schedule": None, "status": "active", "key": 0}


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
        # The role of each first member by its path, or `None` if the membership is not checked.
        self._first_members: Json | None = None
        # The answered calls of each site, with the key's index. A refusal is not acknowledged.
        self._key_uses: dict[str, list[Access]] = defaultdict(list)
        self._memberships: list[Access] = []
        self._releases: dict[int, Json] = {}
        self._highest_site_release = 0
        self._lost_releases: set[int] = set()
        self._restore_count = 0
        # Element n is the time at which a reply first announced release n + 1 or a later one.
        self._release_times: list[float] = []
        self._refused_releases: list[Json] = []
        self._started_runs: list[Access] = []
        self._cancelled_runs: set[int] = set()
        self._runs: dict[int, Json] = {}

    def set_first_replicas(self, names: list[str]) -> None:
        self._first_members = {f"/v1/nodes/{name}": "voter" for name in names}

    def can_have_status(self, site: str, status: str, start: float, end: float) -> bool:
        """Returns true if the site can have had `status` at some time between `start` and `end`."""
        return status in self._find_possible_values(f"/v1/sites/{site}/status", start, end)

    def _find_possible_values(self, path: str, start: float, end: float) -> set[Any]:
        """Returns the last value acknowledged before `start`, and those sent later. An older attempt has no effect."""
        writes = [write for write in self._writes.get(path, []) if write.started < end]
        starts = [write.started for write in writes if write.is_acknowledged and write.finished < start]
        values = {write.value for write in writes if write.finished >= max(starts, default=0)}
        if starts:
            return values
        is_node = path.startswith("/v1/nodes/")
        return values | {(self._first_members or {}).get(path) if is_node else DEFAULT_VALUES[path.split("/")[-1]]}

    def process_command(self, event: Json) -> None:
        for path, value in event["changes"].items():
            self._writes[path].append(Access(event["started"], event["time"], value, event["is_acknowledged"]))

    def process_restore(self, saved_at: float, time: float) -> None:
        """Forgets the runs and releases after `saved_at`. The number of a release that a site saw stays in use."""
        self._restore_count += 1
        self._writes["/v1/release-hold"].append(Access(time, time, True))
        self._started_runs = [start for start in self._started_runs if start.finished < saved_at]
        saved_count = bisect.bisect(self._release_times, saved_at)
        # An agent can have seen one release more than the recording clients.
        self._lost_releases |= set(range(saved_count + 1, len(self._release_times) + 2))
        del self._release_times[saved_count:]
        self._forget_releases(max(saved_count, self._highest_site_release))

    def process_force(self) -> None:
        """A silent site's release numbers are unknown to the cluster."""
        self._highest_site_release = len(self._release_times)
        self._forget_releases(self._highest_site_release)

    def _forget_releases(self, last_kept: int) -> None:
        self._releases = {number: release for number, release in self._releases.items() if number <= last_kept}

    def process_call(self, call: Json) -> None:
        method, path, status, request, body = (call[key] for key in ("method", "path", "status", "request", "body"))
        if call["client"] != "operator" and 0 < status < 500:
            is_refused = (body or {}).get("code") == "site_revoked" if status == 403 else False
            self._key_uses[call["client"]].append(
                Access(call["started"], call["time"], call["key_index"], not is_refused)
            )
        if method != "GET" and re.fullmatch(r"/v1/(release-hold|schedule|sites/.+/status)", path):
            value = request and next(request[key] for key in ("held", "status", "start_time") if key in request)
            self._writes[path].append(Access(call["started"], call["time"], value, status in (200, 204)))
            if value == "revoked":
                self._writes[path.replace("/status", "/key")].append(self._writes[path][-1]._replace(value=None))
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
            self._started_runs.append(Access(call["started"], call["time"], (request["request_id"], body["run"])))
        elif match := re.fullmatch(r"/v1/sites/([^/]+)/uploads", path):
            if any(upload["status"] == "pending" for upload in body):
                self._reads[f"/v1/sites/{match[1]}/status"].append(Access(call["started"], call["time"], "active"))
        elif path == "/v1/runs":
            self._runs |= {run["run"]: run for run in body}
        elif path == "/v1/poll":
            self._observe_view(call, {f"/v1/sites/{call['client']}/status": body["site_status"]})
            self._highest_site_release = max(self._highest_site_release, (body.get("release") or {}).get("release", 0))
        elif path == "/v1/status":
            roles = {f"/v1/nodes/{node['name']}": node["role"] for node in body["nodes"]}
            self._memberships.append(Access(call["started"], call["time"], roles))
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
        self._check_releases(ledger)
        self._check_runs(ledger)

    def check_reads(self) -> None:
        """Compares each read with the changes, some of which were recorded after it."""
        self._check_settings()
        self._check_keys()
        self._check_memberships()

    def _check_memberships(self) -> None:
        if self._first_members is None:
            return
        paths = {*self._first_members, *(path for path in self._writes if path.startswith("/v1/nodes/"))}
        for read in self._memberships:
            for path in sorted(paths.union(read.value)):
                role, roles = read.value.get(path), self._find_possible_values(path, read.started, read.finished)
                message = f"{path} has the role {role} at {read.started}, but the operator had set {roles}"
                # A replica is a learner whenever it joins, and a worker only until its addition is acknowledged.
                is_joining = role == "learner" and ("voter" in roles or {"worker", None} <= roles)
                self._require(role in roles or is_joining, "membership", message)

    def _check_keys(self) -> None:
        for site, uses in self._key_uses.items():
            for use in uses:
                indices = self._find_possible_values(f"/v1/sites/{site}/key", use.started, use.finished)
                if not (use.value in indices if use.is_acknowledged else indices - {use.value}):
                    outcome = "accepted" if use.is_acknowledged else "refused"
                    message = (
                        f"key {use.value} of {site} was {outcome} at {use.started}, but the valid key is {indices}"
                    )
                    self._require(False, "access", message)

    def _check_settings(self) -> None:
        for path, reads in self._reads.items():
            for read in reads:
                values = self._find_possible_values(path, read.started, read.finished)
                message = f"{path} reads {read.value} at {read.started}, but the operator had set {values}"
                self._require(read.value in values, "operator", message)

    def _check_releases(self, ledger: Json) -> None:
        releases = {release["release"]: release for release in ledger["releases"]}
        versions = {version["version"]: version for version in ledger["versions"]}
        lost = self._lost_releases - set(releases)
        expected_numbers = [number for number in range(1, max(releases, default=0) + 1) if number not in lost]
        self._require(list(releases) == expected_numbers, "P1", f"the releases are {list(releases)}")
        for number, release in self._releases.items():
            is_kept = number in lost or releases.get(number) == release
            self._require(is_kept, "P1", f"announced release {number} is missing or changed")
        for request in self._refused_releases:
            version = releases.get(request["release"], request)["version"]
            self._require(version != request["version"], "operator", f"the release {request} was refused for no reason")
        for number, release in releases.items():
            if run := self._runs.get(release.get("run")):
                score = versions[release["version"]]["score"]
                scores = [item["score"] for item in ledger["versions"] if item["run"] == run["run"] and item["round"]]
                is_best = run["status"] == "completed" and score == max(scores, default=None)
                self._require(is_best, "operator", f"release {number} is not the best version of a completed run")
                previous_score = versions[releases.get(number - 1, release)["version"]]["score"]
                self._require(score >= previous_score, "operator", f"run {run['run']} replaced a better release")

    def _check_runs(self, ledger: Json) -> None:
        triggers = [str(run["trigger"]) for run in self._runs.values()]
        self._require(len(set(triggers)) == len(triggers), "operator", "one request or night started two runs")
        restored = [number for number, run in self._runs.items() if run.get("detail") == "the cluster was restored"]
        self._require(len(restored) <= self._restore_count, "operator", f"no restore cancelled all of runs {restored}")
        for request_id, number in (start.value for start in self._started_runs):
            is_kept = self._runs.get(number, {}).get("trigger") == {"manual": {"request_id": request_id}}
            self._require(is_kept, "operator", f"acknowledged run {number} is missing or has another trigger")
        for number, run in self._runs.items():
            round_count = sum(record["run"] == number for record in ledger["rounds"])
            is_complete = run["status"] == "completed" and round_count == run["round_count"]
            is_cancelled = run["status"] == "cancelled" and number in self._cancelled_runs.union(restored)
            message = f"run {number} ended {run['status']} after {round_count} rounds: {run.get('detail')}"
            self._require(is_complete or is_cancelled, "operator", message)
