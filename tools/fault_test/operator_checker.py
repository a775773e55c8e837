"""Checks the promises of docs/operate.md about runs, settings, the membership and revocations."""

import math
import re
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

from .history import Json

DEFAULT_VALUES = {"release-hold": False, "schedule": None, "status": "active", "key": 0}
CLOCK_ERROR_SECONDS = 1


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
        self._restore_count = 0
        self._started_runs: list[Access] = []
        self._cancelled_runs: set[int] = set()
        self._runs: dict[int, Json] = {}
        # The number and the start time of each run that a reply showed as completed. A restore can reuse a number.
        self._completed_runs: set[tuple[int, int]] = set()
        # The earliest time at which each request's run may reach its finish-by time.
        self._deadlines: dict[str, float] = {}

    def set_first_replicas(self, names: list[str]) -> None:
        self._first_members = {f"/v1/nodes/{name}": "voter" for name in names}

    def can_have_status(self, site: str, status: str, start: float, end: float) -> bool:
        """Returns true if the site can have had `status` at some time between `start` and `end`."""
        return status in self._find_possible_values(f"/v1/sites/{site}/status", start, end)

    def was_task_replaced(self, run: int) -> bool:
        """Returns true if one of the next two runs, which a late upload can meet, has another task."""
        return len({self._runs[number]["task_hash"] for number in range(run, run + 3) if number in self._runs}) > 1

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
        """Forgets the runs after `saved_at`. A restore starts a hold."""
        self._restore_count += 1
        self._writes["/v1/release-hold"].append(Access(time, time, True))
        self._started_runs = [start for start in self._started_runs if start.finished < saved_at]

    def process_call(self, call: Json) -> None:
        method, path, status, request, body = (call[key] for key in ("method", "path", "status", "request", "body"))
        # Any key may return what a node has signed.
        is_return = path.startswith("/v1/recovery/") or status == 409 and body["code"] == "decisions_required"
        if call["client"] != "operator" and 0 < status < 500 and not is_return:
            is_refused = status == 403
            self._key_uses[call["client"]].append(
                Access(call["started"], call["time"], call["key_index"], not is_refused)
            )
        if path == "/v1/runs" and request and request.get("finish_within_ms"):
            self._deadlines.setdefault(request["request_id"], call["started"] + request["finish_within_ms"] / 1000)
        if method != "GET" and re.fullmatch(r"/v1/(release-hold|schedule|sites/.+/status)", path):
            value = request and next(request[key] for key in ("held", "status", "start_time") if key in request)
            self._writes[path].append(Access(call["started"], call["time"], value, status in (200, 204)))
            if value == "revoked":
                self._writes[path.replace("/status", "/key")].append(self._writes[path][-1]._replace(value=None))
        elif match := re.fullmatch(r"/v1/runs/(\d+)/cancel", path):
            self._cancelled_runs.add(int(match[1]))
        elif path in ("/v1/releases/rollback", "/v1/releases/withdrawal"):
            self._writes["/v1/release-hold"].append(Access(call["started"], call["time"], True, status == 200))
        elif status != 200 or body is None:
            return
        elif (method, path) == ("POST", "/v1/runs"):
            self._started_runs.append(Access(call["started"], call["time"], (request["request_id"], body["run"])))
        elif match := re.fullmatch(r"/v1/sites/([^/]+)/uploads", path):
            if any(upload["status"] == "pending" for upload in body):
                self._reads[f"/v1/sites/{match[1]}/status"].append(Access(call["started"], call["time"], "active"))
        elif path == "/v1/runs":
            self._runs |= {run["run"]: run for run in body}
            self._observe_runs(body)
        elif path == "/v1/poll":
            self._observe_view(call, {f"/v1/sites/{call['client']}/status": body["site_status"]})
        elif path == "/v1/status":
            roles = {f"/v1/nodes/{node['name']}": node["role"] for node in body["nodes"]}
            self._memberships.append(Access(call["started"], call["time"], roles))
            self._observe_runs([body["run"]] if body["run"] else [])
            start_time = (body.get("schedule") or {}).get("start_time")
            # Nothing is released during a restore, and its end starts the hold.
            is_held = body["state"]["release_held"] or bool(body["state"]["restore"])
            self._observe_view(call, {"/v1/release-hold": is_held, "/v1/schedule": start_time})
            if body["run"] and body["run"]["status"] == "deadline_reached":
                deadline = self._deadlines.get(body["run"]["trigger"].get("manual", {}).get("request_id"), math.inf)
                is_due = call["time"] + CLOCK_ERROR_SECONDS >= deadline
                self._require(is_due, "clock", f"run {body['run']['run']} ended before its finish-by time")

    def _observe_runs(self, runs: list[Json]) -> None:
        for run in runs:
            if run["status"] == "completed" and run["published_count"] + run["refused_count"] == run["round_count"]:
                self._completed_runs.add((run["run"], run["started_at_ms"]))

    def _was_released_before_restore(self, run: Json, release: Json, manifests: dict[int, Json]) -> bool:
        """Returns true if `run` ended between the backup and the restore that cancelled it, and so made `release`."""
        if run.get("detail") != "the cluster was restored" or release["released_at_ms"] >= run["finished_at_ms"]:
            return False
        last_round = (run["run"], run["first_round"] + run["round_count"] - 1)
        return (
            (run["run"], run["started_at_ms"]) in self._completed_runs
            or any((manifest["run"], manifest["round"]) == last_round for manifest in manifests.values())
            or (run["finish_by_ms"] is not None and release["released_at_ms"] >= run["finish_by_ms"])
        )

    def _observe_view(self, call: Json, settings: Json) -> None:
        for path, value in settings.items():
            if path in self._writes:
                self._reads[path].append(Access(call["started"], call["time"], value))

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

    def check_runs(self, ledger: Json, manifests: dict[int, Json], lost_rounds: set[int]) -> None:
        """A run that ended after a backup returns from the sites without the records of its `lost_rounds`."""
        triggers = [str(run["trigger"]) for run in self._runs.values()]
        self._require(len(set(triggers)) == len(triggers), "operator", "one request or night started two runs")
        cancelled = set(self._cancelled_runs)
        numbers = [number for number, run in self._runs.items() if run.get("detail") == "the cluster was restored"]
        self._require(len(numbers) <= self._restore_count, "operator", f"no restore explains all of runs {numbers}")
        cancelled.update(numbers)
        for request_id, number in (start.value for start in self._started_runs):
            is_kept = self._runs.get(number, {}).get("trigger") == {"manual": {"request_id": request_id}}
            self._require(is_kept, "operator", f"acknowledged run {number} is missing or has another trigger")
        unrecorded_rounds = lost_rounds - {record["round"] for record in ledger["rounds"]}
        for number, run in self._runs.items():
            rounds = [record["round"] for record in ledger["rounds"] if record["run"] == number]
            first_round = run["first_round"] or 0
            own_lost_rounds = unrecorded_rounds.intersection(range(first_round, first_round + run["round_count"]))
            # The range of a run that ended early includes rounds of the next run.
            closed_count = run["published_count"] + run["refused_count"]
            round_count = len(rounds) + min(len(own_lost_rounds), max(0, closed_count - len(rounds)))
            is_complete = run["status"] == "completed" and round_count == run["round_count"]
            is_complete |= run["status"] == "deadline_reached" and run["finish_by_ms"] is not None
            has_release = any(
                release["run"] == number and not self._was_released_before_restore(run, release, manifests)
                for release in ledger["releases"]
            )
            self._require(is_complete or not has_release, "operator", f"{run['status']} run {number} has a release")
            is_cancelled = run["status"] == "cancelled" and number in cancelled
            message = f"run {number} ended {run['status']} after {round_count} rounds: {run.get('detail')}"
            self._require(is_complete or is_cancelled, "operator", message)
