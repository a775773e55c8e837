"""Checks the history of a `StagedWorkload`: the usual promises, and those about staged releases and experiments."""

import itertools
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from .checker import Checker
from .history import Json
from .release_checker import EPOCH_STRIDE, RELEASE_PATHS, ReleaseChecker, is_trained

PROMOTION_PATH = "/v1/releases/promotion"


class Poll(NamedTuple):
    site: str
    started: float
    release: Json
    leased_hashes: list[str]


class StagedReleaseChecker(ReleaseChecker):
    """Replaces the rules of its base class, in which every site gets every release."""

    def __init__(self, require: Callable[[object, str, str], None], counts: Counter[str]) -> None:
        super().__init__(require)
        self.pilots: set[str] = set()
        self._counts = counts
        self._polls: list[Poll] = []
        self._announcement_times: dict[int, float] = {}
        self._site_releases: set[int] = set()
        # The candidates that a recovery has taken from the pilots.
        self._withheld_releases: set[int] = set()

    def has_candidate(self) -> bool:
        return bool(self._releases and self._releases[max(self._releases)].get("is_staged"))

    def process_restore(self, saved_at: float) -> None:
        """Forgets the releases after `saved_at`, unless a site has seen them or a later one."""
        self._require(self.has_candidate(), "coverage", "the pilots had no candidate at the recovery")
        self._withheld_releases.update(self._releases)
        for number, announced_at in list(self._announcement_times.items()):
            if announced_at >= saved_at and number > max(self._site_releases, default=0):
                del self._releases[number], self._announcement_times[number]

    def process_force(self) -> None:
        self._has_forced_recovery = True

    def process_call(self, call: Json) -> None:
        path, status, body = call["path"], call["status"], call["body"]
        if call["method"] == "POST" and path in (*RELEASE_PATHS, PROMOTION_PATH) and 0 < status < 500:
            self._require(status == 200, "operator", f"{path} refused {call['request']}: {body}")
            if status == 200:
                self._require(call["request"].items() <= body.items(), "operator", f"{call['request']} got {body}")
                self._observe_release(call, body)
        elif path == "/v1/poll" and status == 200 and body and not body["is_restoring"]:
            if release := body["release"] or body["withdrawal"]:
                self._observe_release(call, release)
                self._site_releases.add(release["release"])
            first = self._releases[release["release"]] if release else {"release": 0}
            self._polls.append(Poll(call["client"], call["started"], first, body["lease"]["versions"]))

    def _observe_release(self, call: Json, release: Json) -> None:
        first = self._releases.setdefault(release["release"], release)
        if first != release:
            self._require(False, "P1", f"the release {first} changed to {release}")
        self._announcement_times.setdefault(release["release"], call["time"])

    def check_final_state(self, ledger: Json, manifests: dict[int, Json], lost_versions: set[int]) -> None:
        releases = {release["release"]: release for release in ledger["releases"]}
        for previous, number in itertools.pairwise([0, *releases]):
            is_skip = self._has_forced_recovery and number % EPOCH_STRIDE == 1
            self._require(number == previous + 1 or is_skip, "P1", f"the releases are {list(releases)}")
        for number, release in self._releases.items():
            self._require(releases.get(number) == release, "P1", f"announced release {number} is missing or changed")
        self._check_sequence(list(releases.values()), manifests)
        for poll in self._polls:
            self._check_poll(poll, releases)
        for name in ("candidates", "polls with a candidate", "experiments"):
            self._require(self._counts[name], "coverage", f"the history has no {name}")

    def _check_sequence(self, releases: list[Json], manifests: dict[int, Json]) -> None:
        fleet_release: Json = {}
        for previous, release in itertools.pairwise([{}, *releases]):
            number, manifest = release["release"], manifests[release["version"]]
            is_releasable = release["is_withdrawal"] or (is_trained(manifest) and not manifest.get("experiment"))
            self._require(is_releasable, "experiment", f"release {number} is untrained or of an experiment")
            is_run_early = release["run"] and previous.get("is_staged") and release.get("is_staged")
            self._require(not is_run_early, "staging", f"a run replaced the candidate with release {number}")
            if release.get("is_staged"):
                self._counts["candidates"] += 1
                continue
            if previous.get("is_staged") and not release["is_withdrawal"]:
                kind, expected = ("rollback", fleet_release) if release["restored_release"] else ("promotion", previous)
                self._counts[f"{kind}s"] += 1
                message = f"the {kind} {number} gave version {release['version']}, expected {expected['version']}"
                self._require(release["hash"] == expected["hash"], "staging", message)
            else:
                is_allowed = release["is_withdrawal"] or not previous
                self._require(is_allowed, "staging", f"release {number} went to all sites without a candidate")
            fleet_release = release

    def _check_poll(self, poll: Poll, releases: dict[int, Json]) -> None:
        number, is_pilot = poll.release["release"], poll.site in self.pilots
        if poll.release.get("is_staged"):
            self._counts["polls with a candidate"] += 1
            self._require(is_pilot, "staging", f"{poll.site} is no pilot, but got the candidate {number}")
        permitted_hashes = {poll.release.get("hash")}
        for other, release in releases.items():
            is_for_site = not release.get("is_staged") or (is_pilot and other not in self._withheld_releases)
            if other > number and is_for_site and self._announcement_times.get(other, poll.started) < poll.started:
                self._require(False, "P4", f"{poll.site} got release {number} after release {other}")
            elif other <= number and not release.get("is_staged"):
                permitted_hashes.add(release["hash"])
        if not permitted_hashes.issuperset(poll.leased_hashes):
            self._require(False, "staging", f"the lease of {poll.site} names a version that is not released to it")

    def check_release_rule(
        self, releases: list[Json], manifests: dict[int, Json], scores: dict[int, float], tolerance: float
    ) -> None:
        """Only the first release is that of a run. A promotion names the run of its candidate."""
        super().check_release_rule(releases[:1], manifests, scores, tolerance)


class StagedTaskChecker(Checker):
    def __init__(self) -> None:
        super().__init__()
        self._releases = self._staged_releases = StagedReleaseChecker(self._require, self.verdict.counts)

    def process_event(self, event: Json) -> None:
        if event["type"] == "staging":
            self._staged_releases.pilots = set(event["pilots"])
        elif event["type"] == "fault":
            self.verdict.counts["faults during a candidate"] += self._staged_releases.has_candidate()
        elif event.get("path") == "/v1/runs" and (event["method"], event["status"]) == ("GET", 200):
            event = event | {"body": [convert_to_manual_run(run) for run in event["body"]]}
        super().process_event(event)

    def _check_upload_lists(self, manifests: dict[int, Json], ledger: Json) -> None:
        """A copy needs no quorum. It must repeat a version of production, and no other version may change sides."""
        production_version, copies = None, {}
        for version, manifest in manifests.items():
            experiment, source = manifest.get("experiment"), manifest.get("source_version")
            if source is not None and manifest["kind"] == "initial":
                copies[version] = manifest | {"kind": "restored"}
                self.verdict.counts["experiments"] += bool(experiment)
                is_copy = manifest["model_hash"] == manifests[source]["model_hash"]
                is_current = experiment or source == production_version or self._restores.may_be_incomplete(version - 1)
                is_allowed = is_copy and is_current and not manifests[source].get("experiment")
                self._require(is_allowed, "experiment", f"version {version} starts from version {source}")
            elif manifest["kind"] == "merged":
                is_same = manifests[manifest["parent_version"]].get("experiment") == experiment
                self._require(is_same, "experiment", f"version {version} has the parent of another kind of run")
            production_version = production_version if experiment else version
        super()._check_upload_lists(manifests | copies, ledger)

    def _check_gate(self, manifests: dict[int, Json], scores: dict[int, float], tolerance: float) -> None:
        """Checks production as if no experiment had run, so that it must keep its best score through each."""
        rounds = self._facts["closed round"]
        for is_experiment in (False, True):
            part = {number: item for number, item in manifests.items() if bool(item.get("experiment")) == is_experiment}
            if not is_experiment:
                part |= {number: item | {"kind": "copy"} for number, item in part.items() if "source_version" in item}
            self._facts["closed round"] = {key: item for key, item in rounds.items() if item["base_version"] in part}
            super()._check_gate(part, scores, tolerance)
        self._facts["closed round"] = rounds


def convert_to_manual_run(run: Json) -> Json:
    """An experiment must meet the rules for a run that an operator has requested."""
    experiment = run["trigger"].get("experiment")
    return run | {"trigger": {"manual": {"request_id": experiment["request_id"]}}} if experiment else run
