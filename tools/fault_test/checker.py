"""Checks a recorded history against the promises. It uses only what the clients sent and received."""

import bisect
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from .api import compute_hash
from .evaluators import FLEET_TOLERANCE, compute_fleet_score
from .health_checker import find_health_errors
from .history import FORMAT_VERSION, Json
from .operator_checker import OperatorChecker
from .plant_checker import find_advice_errors, find_installation_errors
from .release_checker import RELEASE_PATHS, ReleaseChecker, is_trained
from .restore_checker import RestoreChecker, find_unlisted_upload_errors
from .task import UNSHARED_OBSERVATION, compute_default_score
from .uploads import DEFECTS

RECOVERY_TIMEOUT_SECONDS = 30
MAX_MESSAGE_COUNT = 10
# The status omits a round's `missing_sites` if they are more.
MAX_STATUS_SITE_COUNT = 1000
# The reasons that the test's faults can justify for a valid upload. `bytes_lost` needs more than f faults.
VALID_UPLOAD_REASONS = {"stale", "superseded", "round_refused", "run_finished"}

UploadKey = tuple[str, int]


@dataclass
class Verdict:
    # The first messages for each of P1 to P5, and for subjects such as `liveness`, `operator`, `health` and `plant`.
    violations: dict[str, list[str]] = field(default_factory=dict)
    counts: Counter[str] = field(default_factory=Counter)
    faults_by_name: Counter[str] = field(default_factory=Counter)
    faults_by_phase: Counter[str] = field(default_factory=Counter)
    recovery_seconds: list[tuple[float, str]] = field(default_factory=list)

    def add_task(self, name: str, other: "Verdict") -> None:
        self.violations |= {f"{name}: {promise}": messages for promise, messages in other.violations.items()}
        self.counts.update({f"{name}: {subject}": count for subject, count in other.counts.items()})


def check_history(events: Iterable[Json], checker_class: "type[Checker] | None" = None) -> Verdict:
    checker = (checker_class or Checker)()
    for event in events:
        checker.process_event(event)
    checker.check_final_state()
    return checker.verdict


def passes_gate(score: float, baseline: float) -> bool:
    return score >= baseline - 0.02 * abs(baseline)


class Checker:
    def __init__(self) -> None:
        self.verdict = Verdict()
        self._operator_checker = OperatorChecker(self._require)
        self._releases = ReleaseChecker(self._require)
        self._setup: Json = {}
        self._audit: Json | None = None
        self._event: Json = {}
        # Facts that must never change, by kind and key.
        self._facts: dict[str, dict[Any, Any]] = defaultdict(dict)
        self._fact_times: dict[tuple[str, Any], float] = {}
        self._restores = RestoreChecker(self._require)
        # Element v is the time at which a reply first announced version v or a later one.
        self._announcement_times: list[float] = []
        self._files: dict[str, Json] = {}
        self._acknowledgement_times: dict[UploadKey, float] = {}
        self._resolution_times: dict[UploadKey, float] = {}
        self._merged_versions: dict[UploadKey, int] = {}
        self._advice_events: list[Json] = []
        self._unshared_runs: set[int] = set()
        # By version. It is empty unless the check is the fleet's.
        self._actions: dict[int, float] = {}
        self._ledgers: dict[str, Json] = {}
        self._audited_paths: set[tuple[str, str]] = set()
        # Heals without a later publication. `baseline` is the latest version in the first read after the heal.
        self._open_heals: list[Json] = []

    def _require(self, condition: object, promise: str, message: str) -> None:
        if not condition and len(messages := self.verdict.violations.setdefault(promise, [])) < MAX_MESSAGE_COUNT:
            context = [str(self._event[key]) for key in ("time", "client", "node", "path") if key in self._event]
            messages.append(f"{message} [{' '.join(context)}]" if context else message)

    def _require_constant(self, promise: str, kind: str, key: Any, value: Any) -> None:
        first_value = self._facts[kind].setdefault(key, value)
        self._fact_times.setdefault((kind, key), self._event["time"])
        if first_value != value:
            self._require(False, promise, f"{kind} of {key} changed from {first_value!s:.300} to {value!s:.300}")

    def process_event(self, event: Json) -> None:
        self._event = event
        match event["type"]:
            case "setup":
                if event["format_version"] != FORMAT_VERSION:
                    raise ValueError(f"format_version is {event['format_version']}, expected {FORMAT_VERSION}")
                self._setup = event
                if event["replicas"]:
                    self._operator_checker.set_first_replicas(event["replicas"])
            case "file":
                self._files[event["hash"]] = event
            case "call":
                self._process_call(event)
            case "command":
                self._operator_checker.process_command(event)
            case "copies":
                self.verdict.counts["uploads whose copies were counted"] += 1
                message = f"pending upload {event['hash']} has {event['count']} intact copies"
                self._require(2 * event["count"] > event["replica_count"], "P3", message)
            case "restore":
                self._process_restore(event["saved_at"])
            case "force":
                self.verdict.counts["restores forced"] += 1
                self._restores.process_force()
                self._releases.process_force()
            case "fault":
                self.verdict.faults_by_name[event["name"]] += 1
                self.verdict.faults_by_phase[event["phase"]] += 1
            case "heal":
                self._open_heals.append(dict(event))
            case "unmet":
                self._require(False, event["promise"], event["message"])
            case "lag":
                self.verdict.counts["stalls of the clients over 1 s"] += 1
            case "audit":
                self._audit = event
            case "policy":
                self._require_constant("P1", "policy digest", event["version"], event["digest"])
                if event.get("action") is not None:
                    self._actions[event["version"]] = event["action"]
            case "health":
                self.verdict.counts["health reports"] += 1
                self._report_errors("health", find_health_errors(event))
            case "advice":
                self.verdict.counts[f"advice {event['answer']['status']}"] += 1
                self._advice_events.append(event)
                self._report_errors("plant", find_advice_errors(event))

    def _report_errors(self, promise: str, messages: Iterable[str]) -> None:
        for message in messages:
            self._require(False, promise, message)

    def _process_restore(self, saved_at: float) -> None:
        """Forgets what was first seen after `saved_at`, except for the versions and round numbers that sites hold."""
        self.verdict.counts["restores"] += 1
        self._operator_checker.process_restore(saved_at, self._event["time"])
        self._releases.process_restore(saved_at)
        del self._announcement_times[bisect.bisect_left(self._announcement_times, saved_at) :]
        self._restores.process_restore(first_unsaved_version=len(self._announcement_times))
        for (kind, key), seen_at in list(self._fact_times.items()):
            is_held = kind in ("version hash", "model hash") and key <= self._restores.held_version
            is_lost = seen_at >= saved_at and not is_held and kind != "opening time of round"
            if is_lost or kind == "upload layout":
                del self._fact_times[kind, key], self._facts[kind][key]
                if kind == "base version of round":
                    self._restores.lost_rounds.add(key)
        for times in (self._acknowledgement_times, self._resolution_times):
            for key in [key for key, seen_at in times.items() if seen_at >= saved_at]:
                del times[key]

    def _process_call(self, call: Json) -> None:
        self.verdict.counts["requests"] += 1
        self._operator_checker.process_call(call)
        self._releases.process_call(call)
        path, status, body = call["path"], call["status"], call["body"]
        refusal_code = "forbidden" if call["client"].startswith("operator") else "site_revoked"
        if status == 0 or status >= 500:
            self.verdict.counts[f"requests with status {status}"] += 1
        elif status == 403 and call["client"] != "operator" and self._restores.is_refusal(body, refusal_code):
            self.verdict.counts["requests with a revoked key"] += 1
        elif self._restores.is_expected_error(call):
            self.verdict.counts["requests for what a restore lost"] += 1
        elif match := re.fullmatch(r"/v1/sites/([^/]+)/uploads/(\d+)", path):
            self._process_upload_call(call, (match[1], int(match[2])))
        elif match := re.fullmatch(r"/v1/versions/(\d+)/(.+)", path):
            self._process_download(call, int(match[1]), match[2])
        elif status >= 400 and not (path in RELEASE_PATHS and status in (400, 409)):
            self._require(False, "api", f"a valid request got {status}: {body}")
        elif status == 200 and body is None and path != "/metrics":
            self._require(False, "api", "the reply is not valid JSON")
        elif path == "/v1/poll":
            self._restores.observe_view(body["epoch"], body["is_restoring"], body)
            if body["is_restoring"]:
                version = body["latest_version"]
                self._require(version is None, "P4", f"got version {version} of the restored state")
            else:
                self._observe_view(body.get("latest_version"), body.get("latest_hash"), body)
            if record := body.get("round"):
                self._require_constant("restore", "opening time of round", record["round"], record["opened_at_ms"])
            if body.get("last_upload"):
                self._observe_upload(body["last_upload"])
        elif path == "/v1/status":
            self._restores.observe_view(body["state"]["epoch"], bool(body["state"].get("restore")), body["state"])
            self._observe_view(
                body["state"].get("latest_version"), (body.get("latest_version") or {}).get("hash"), body
            )
        elif path == "/v1/manifests":
            self._process_manifests(call)
        elif path == "/v1/rounds":
            for record in body:
                self._observe_round(record)
        elif path == "/v1/ledger":
            self._process_ledger(call)
        elif path.endswith("/description"):
            self._require_constant("api", "upload layout", body["run"], body["upload_layout"])
            if UNSHARED_OBSERVATION in body["spec"]["task_text"]:
                self._unshared_runs.add(body["run"])
        elif path == "/v1/renew":
            self.verdict.counts["renewals"] += 1
        elif self._audit and path == "/v1/health":
            self._require_valid_certificate(body["name"], body["certificate_expires_at_ms"])
        elif self._audit and path == "/v1/sites":
            for site in body:
                self._require_valid_certificate(site["id"], site["certificate"]["expires_at_ms"])

    def _require_valid_certificate(self, name: str, expires_at_ms: int) -> None:
        assert self._audit
        self._require(expires_at_ms / 1000 > self._audit["wall_time"], "access", f"the certificate of {name} expired")

    def _get_announced_version(self) -> int:
        """Returns the highest version that any client had received before the current call began, or -1."""
        return bisect.bisect_left(self._announcement_times, self._event["started"]) - 1

    def _observe_version(self, version: int, version_hash: str) -> None:
        self._require_constant("P1", "version hash", version, version_hash)
        self._announcement_times += [self._event["time"]] * (version + 1 - len(self._announcement_times))

    def _observe_view(self, version: int | None, version_hash: str | None, view: Json) -> None:
        # This is stricter than P4, since it includes the versions that other clients have seen.
        announced, version = self._get_announced_version(), -1 if version is None else version
        self._require(version >= announced, "P4", f"got version {version} after version {announced}")
        if version_hash:
            self._observe_version(version, version_hash)
        if view.get("round"):
            self._observe_round(view["round"])
        if release := view.get("release"):
            self._observe_version(release["version"], release["hash"])
        for heal in list(self._open_heals):
            if self._event["started"] >= heal["time"] and version > heal.setdefault("baseline", version):
                self._open_heals.remove(heal)
                seconds = self._event["time"] - heal["time"]
                self.verdict.recovery_seconds.append((round(seconds, 2), heal["name"]))
                message = f"the first publication after {heal['name']} took {seconds:.1f} s"
                self._require(seconds <= RECOVERY_TIMEOUT_SECONDS, "liveness", message)

    def _observe_round(self, record: Json) -> None:
        self._observe_version(record["base_version"], record["base_hash"])
        self._require_constant("P2", "base version of round", record["round"], record["base_version"])
        if record["status"] in ("published", "refused"):
            sites = record.get("missing_sites")
            is_long = len(sites or []) > MAX_STATUS_SITE_COUNT
            bounded = {key: value for key, value in record.items() if key != "missing_sites" or not is_long}
            self._require_constant("P5", "closed round", record["round"], bounded)
            if sites is not None or self._event["path"] != "/v1/status":
                self._require_constant("P5", "missing sites of round", record["round"], sites)

    def _process_manifests(self, call: Json) -> None:
        texts, first_version = call["body"]["manifests"], call["query"]["from"]
        is_announced = first_version <= self._get_announced_version()
        self._require(texts or not is_announced, "P1", f"the manifest of announced version {first_version} is missing")
        version = first_version - 1
        for text in texts:
            version = self._restores.get_next_version(version, json.loads(text))
            self._observe_version(version, compute_hash(text.encode()))
            self._facts["manifest"][version] = text
            if call["client"] != "operator":
                self._restores.held_version = max(self._restores.held_version, version)

    def _process_download(self, call: Json, version: int, name: str) -> None:
        if call["status"] != 200:
            is_lost = call["status"] == 404 and self._restores.may_be_incomplete(version)
            is_expected = is_lost or version > self._get_announced_version()
            self._require(is_expected, "P1", f"an announced version got {call['status']}")
            return
        self._require_constant("P2" if name == "uploads" else "P1", f"{name} hash", version, call["body_hash"])
        if name == "uploads":
            self._facts["upload list"][version] = call["body"]
        if self._audit:
            self._audited_paths.add((call["node"], call["path"]))

    def _process_upload_call(self, call: Json, key: UploadKey) -> None:
        status, body = call["status"], call["body"] or {}
        if call["method"] == "GET":
            if status == 200:
                self._observe_upload(body)
            else:
                was_acknowledged = self._acknowledgement_times.get(key, math.inf) < call["started"]
                self._require(not was_acknowledged, "P3", f"acknowledged upload {key} got {status}")
            return
        sent_hash = call["query"]["hash"]
        if self._files[sent_hash]["defect"] == "future_round":
            self._require(status != 200, "P3", "an upload for a future round was acknowledged")
        elif status == 200:
            receipt = body["receipt"]
            is_same = (receipt["site"], receipt["round"], receipt["hash"]) == (*key, sent_hash)
            self._require(is_same, "P3", f"the receipt of {sent_hash} is {receipt}")
            self._observe_upload(body)
        elif body.get("code") == "upload_conflict":
            self._require(body["upload"]["receipt"]["hash"] != sent_hash, "P3", "a retry got upload_conflict")
            self._observe_upload(body["upload"])
        elif body.get("code") == "conflict" and key[1] in self._restores.lost_rounds:
            was_acknowledged = self._acknowledgement_times.get(key, math.inf) < call["started"]
            self._require(not was_acknowledged, "P3", f"acknowledged upload {key} got {status}")
        else:
            self._require(body.get("code") == "transfer_failed", "api", f"an upload got {status}: {body}")

    def _observe_upload(self, upload: Json) -> None:
        key = upload["receipt"]["site"], upload["receipt"]["round"]
        self._require_constant("P3", "receipt", key, upload["receipt"])
        self._acknowledgement_times.setdefault(key, self._event["time"])
        self._observe_outcome(key, upload)

    def _observe_outcome(self, key: UploadKey, upload: Json) -> None:
        if upload["status"] == "pending":
            was_resolved = self._resolution_times.get(key, math.inf) < self._event["started"]
            self._require(not was_resolved, "P3", f"resolved upload {key} is pending again")
        else:
            if upload["status"] == "merged":
                self._merged_versions.setdefault(key, upload["version"])
            # A restore may lose an outcome, but must not state another.
            if key in self._merged_versions and upload.get("reason") != "bytes_lost":
                is_same = upload.get("version") == self._merged_versions[key]
                self._require(is_same, "P3", f"merged upload {key} has become {upload}")
            self._resolution_times.setdefault(key, self._event["time"])
            self._require_constant(
                "P3", "outcome", key, (upload["status"], upload.get("version"), upload.get("reason"))
            )

    def _process_ledger(self, call: Json) -> None:
        ledger = call["body"]
        latest = max((version["version"] for version in ledger["versions"]), default=-1)
        self._require(latest >= self._get_announced_version(), "P1", "an announced version is missing")
        for version in ledger["versions"]:
            self._observe_version(version["version"], version["hash"])
        hashes = {}
        for upload in ledger["uploads"]:
            key = upload["site"], upload["round"]
            self._require(key not in hashes, "P2", f"the ledger lists upload {key} twice")
            hashes[key] = upload["hash"]
            self._observe_outcome(key, upload)
        for key, acknowledged_at in self._acknowledgement_times.items():
            if acknowledged_at < call["started"] and hashes.get(key) != self._facts["receipt"][key]["hash"]:
                self._require(False, "P3", f"acknowledged upload {key} has the hash {hashes.get(key)} in the ledger")
        if self._audit:
            self._ledgers[call["node"]] = ledger

    def check_final_state(self) -> None:
        self._event = {}
        self._operator_checker.check_reads()
        for heal in self._open_heals:
            self._require(False, "liveness", f"nothing was published after {heal['name']}")
        if not self._audit or set(self._ledgers) != set(self._audit["nodes"]):
            self._require(False, "liveness", f"only {sorted(self._ledgers)} completed the final audit")
            return
        ledger = next(iter(self._ledgers.values()))
        for node, other in self._ledgers.items():
            for name, promise in [("versions", "P1"), ("releases", "P1"), ("rounds", "P5")]:
                self._require(other[name] == ledger[name], promise, f"{node} has different {name}")
        manifests = {version: json.loads(text) for version, text in self._facts["manifest"].items()}
        numbers = [version["version"] for version in ledger["versions"]]
        skipped = self._restores.find_skipped_versions(manifests)
        manifests = {version: manifest for version, manifest in sorted(manifests.items()) if version not in skipped}
        expected_numbers = [version for version in range(len(self._announcement_times)) if version not in skipped]
        if numbers != expected_numbers or list(manifests) != numbers:
            self._require(False, "P1", f"{len(self._announcement_times)} versions were announced, but {numbers} exist")
            return
        self._check_chain(manifests)
        self._check_upload_lists(manifests, ledger)
        self._check_outcomes(ledger)
        scores = self._compute_true_scores(manifests, self._audit["scores"])
        tolerance = FLEET_TOLERANCE if self._actions else 0
        self._check_gate(manifests, scores, tolerance)
        errors = find_installation_errors(self._advice_events, ledger["releases"], self._releases.request_times)
        self._report_errors("plant", errors)
        self._operator_checker.check_runs(ledger, manifests, self._restores.lost_rounds)
        self._releases.check_final_state(ledger, manifests, lost_versions=set(manifests) - set(scores))
        self._releases.check_release_rule(ledger["releases"], manifests, scores, tolerance)
        self.verdict.counts.update(versions=len(numbers), acknowledged_uploads=len(self._acknowledgement_times))

    def _was_lost(self, kind: str, version: int) -> bool:
        return version not in self._facts[kind] and self._restores.may_be_incomplete(version)

    def _check_chain(self, manifests: dict[int, Json]) -> None:
        for parent, (version, manifest) in zip([None, *manifests], manifests.items(), strict=False):
            is_linked = manifest.get("parent_hash") == self._facts["version hash"].get(parent)
            self._require(is_linked and manifest["version"] == version, "P1", f"version {version} breaks the chain")
            if self._was_lost("policy digest", version):
                continue
            self._require(version in self._facts["policy digest"], "P1", f"version {version} has no policy")
            is_intact = self._facts["model hash"].get(version) == manifest["model_hash"]
            self._require(is_intact, "P1", f"the model of version {version} does not match its hash")
            for node in self._ledgers:
                is_served = (node, f"/v1/versions/{version}/model") in self._audited_paths
                self._require(is_served, "P1", f"{node} did not serve the model of version {version}")

    def _check_upload_lists(self, manifests: dict[int, Json], ledger: Json) -> None:
        def identify_upload(upload: Json) -> tuple[str, int, str]:
            return upload["site"], upload["round"], upload["hash"]

        merged_versions: dict[tuple[str, int, str], int] = {}
        for (version, manifest), exported_version in zip(manifests.items(), ledger["versions"], strict=True):
            if self._was_lost("upload list", version):
                continue
            entries = self._facts["upload list"].get(version, [])
            is_intact = self._facts["uploads hash"].get(version) == manifest["upload_list_hash"]
            self._require(is_intact, "P2", f"the upload list of version {version} does not match its hash")
            exported = sorted(map(identify_upload, exported_version["uploads"]))
            self._require(exported == sorted(map(identify_upload, entries)), "P2", f"version {version} has two lists")
            site_count = len({entry["site"] for entry in entries})
            is_counted = site_count == len(entries) == manifest["upload_count"]
            self._require(is_counted, "P2", f"version {version} has {len(entries)} uploads of {site_count} sites")
            parent = manifests.get(manifest["parent_version"], {})
            is_new_policy = manifest["kind"] == "initial" and any(
                manifest[key] != parent.get(key) for key in ("task_hash", "model_signature", "epoch")
            )
            has_quorum = (
                is_new_policy or manifest["kind"] == "restored" or 5 * site_count >= 3 * self._setup["site_count"]
            )
            self._require(has_quorum, "P5", f"version {version} used only {site_count} sites")
            for entry in entries:
                identity, age = identify_upload(entry), version - 1 - entry["base_version"]
                self._require(identity not in merged_versions, "P2", f"upload {identity} was merged twice")
                merged_versions[identity] = version
                self._require(0 <= age <= 2, "P2", f"version {version} merged {identity}, {age} versions late")
                self.verdict.counts[f"uploads merged {age} versions late"] += 1
                if entry["site"] not in self._setup["agents"]:
                    file = self._files.get(entry["hash"])
                    is_sent = file and (identify_upload(file), file["base_version"]) == (
                        identity,
                        entry["base_version"],
                    )
                    self._require(is_sent, "P2", f"version {version} lists {identity}, which no site sent")
        recorded, unlisted = {}, defaultdict(list)
        for upload in (upload for upload in ledger["uploads"] if upload["status"] == "merged"):
            if upload["version"] in manifests and self._was_lost("upload list", upload["version"]):
                unlisted[upload["version"]].append(upload)
            else:
                recorded[identify_upload(upload)] = upload["version"]
        for version, uploads in unlisted.items():
            self._report_errors("P2", find_unlisted_upload_errors(manifests[version], uploads))
        differences = recorded.items() ^ merged_versions.items()
        self._require(not differences, "P2", f"the outcomes and the upload lists differ in {differences!s:.300}")

    def _check_outcomes(self, ledger: Json) -> None:
        runs_by_round = {record["round"]: record["run"] for record in ledger["rounds"]}
        for upload in ledger["uploads"]:
            key, reason = (upload["site"], upload["round"]), upload.get("reason")
            self.verdict.counts[f"uploads {reason or upload['status']}"] += 1
            run = runs_by_round.get(upload["round"], 0)
            is_leak = upload["site"] in self._setup["agents"] and run in self._unshared_runs
            self._require(not is_leak, "plant", f"upload {key} was trained on a column that its site does not share")
            is_resolved = upload["status"] == "merged" or (upload["status"] == "rejected" and reason)
            self._require(is_resolved, "P3", f"upload {key} ended {upload['status']} with the reason {reason}")
            defect = self._files.get(upload["hash"], {}).get("defect")
            if reason in ("site_suspended", "site_revoked"):
                # The files of the real agents are not recorded.
                lifetime = self._files.get(upload["hash"], self._setup)["time"], self._resolution_times[key]
                is_justified = self._operator_checker.can_have_status(key[0], reason.removeprefix("site_"), *lifetime)
                self._require(is_justified, "P3", f"upload {key} of an active site got {reason}")
            elif reason == "bytes_lost" and self._restores.may_have_merged(upload["base_version"]):
                self._require("a restore lost" in (upload["detail"] or ""), "P3", f"upload {key} lost its bytes")
            elif reason == "wrong_task" and self._operator_checker.was_task_replaced(run):
                self.verdict.counts["uploads that arrived after a change of the task"] += 1
            elif defect in DEFECTS:
                self._require(reason in (defect, "run_finished", "stale"), "P3", f"{defect} upload {key} got {reason}")
            elif reason:
                self._require(reason in VALID_UPLOAD_REASONS, "P3", f"valid upload {key} was rejected as {reason}")

    def _compute_true_scores(self, manifests: dict[int, Json], overridden_scores: dict[str, str]) -> dict[int, float]:
        """Returns the score of the policy that each version serves, not the score that its manifest claims."""
        scores: dict[int, float] = {}
        for version, manifest in manifests.items():
            if version in self._actions:
                score = compute_fleet_score(self._actions[version])
                is_inherited = math.isclose(score, scores.get(manifest["parent_version"], math.nan), abs_tol=1e-6)
                scores[version] = score if is_trained(manifest) or is_inherited else -1.0
            elif digest := self._facts["policy digest"].get(version):
                default_score = compute_default_score(digest, self._setup["score_sign"])
                text = overridden_scores.get(digest, default_score)
                scores[version] = math.nan if text == "hang" else float(text)
        return scores

    def _check_gate(self, manifests: dict[int, Json], scores: dict[int, float], tolerance: float) -> None:
        # The best score up to each version. A version whose model a restore has lost does not count.
        best_scores: dict[int, float] = {}
        best = math.nan
        for version, manifest in manifests.items():
            best_scores[version] = best
            # `_check_chain` reports a version that has no policy although no restore can have lost it.
            if (score := scores.get(version)) is None:
                continue
            # The fleet has no evaluators for a task's first version, even if that holds the previous policy.
            expected_score = -1.0 if version in self._actions and not is_trained(manifest) else score
            is_accurate = abs(expected_score - manifest["score"]) <= tolerance
            self._require(is_accurate, "P5", f"version {version} scores {expected_score}, not {manifest['score']}")
            if manifest["round"] and manifest["parent_version"] in scores:
                error = manifest["score"] - manifest["parent_score"] - score + scores[manifest["parent_version"]]
                self._require(abs(error) <= tolerance, "P5", f"version {version} was compared with an error of {error}")
                parent_score = scores[manifest["parent_version"]]
                message = f"version {version} scores {score} after the previous {parent_score}"
                self._require(passes_gate(score, parent_score), "P5", message)
            # False evaluators can keep a better version from becoming the best one.
            best = score if manifest["kind"] == "initial" else best
            message = f"version {version} scores {score} after the best {best}"
            self._require(passes_gate(score + tolerance, best), "P5", message)
            best = best_scores[version] = max(best, score)
        # A round that was open in a backup is refused, even if the sites return the version that it published.
        publishing_rounds = {
            manifest.get("round"): version
            for version, manifest in manifests.items()
            if not self._was_lost("upload list", version)
        }
        for number, record in self._facts["closed round"].items():
            reason = record.get("reason")
            self.verdict.counts[f"rounds {reason or 'published'}"] += 1
            expected_version = record["base_version"] + 1 if record["status"] == "published" else None
            is_consistent = publishing_rounds.get(number) == record.get("version") == expected_version
            self._require(is_consistent, "P5", f"{record['status']} round {number} has the wrong version")
            is_gate_refusal = reason in ("below_previous", "below_best")
            if is_gate_refusal and record["base_version"] not in best_scores:
                self._require(False, "P5", f"round {number} was refused against a version without a known score")
            elif is_gate_refusal:
                # A minority can shift both the candidate's score and its comparison.
                is_justified = not passes_gate(
                    record["candidate_score"] - 2 * tolerance, best_scores[record["base_version"]]
                )
                self._require(is_justified, "P5", f"round {number} refused the score {record['candidate_score']}")
            elif reason == "no_quorum":
                is_justified = 5 * record["reported_count"] < 3 * self._setup["site_count"]
                self._require(is_justified, "P5", f"round {number} got no_quorum with {record['reported_count']} sites")
