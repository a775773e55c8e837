"""Checks the promises of docs/operate.md about releases, rollbacks and withdrawals."""

import bisect
import itertools
from collections.abc import Callable

from .history import Json
from .task import count_observations

RELEASE_PATHS = ("/v1/releases", "/v1/releases/rollback", "/v1/releases/withdrawal")
EPOCH_STRIDE = 1_000_000


def is_trained(manifest: Json) -> bool:
    return manifest["kind"] != "initial" and not manifest.get("is_untrained")


def get_released_version(release: Json) -> int | None:
    return None if release["is_withdrawal"] else int(release["version"])


class ReleaseChecker:
    def __init__(self, require: Callable[[object, str, str], None]) -> None:
        self._require = require
        self._releases: dict[int, Json] = {}
        self._highest_site_release = 0
        self._lost_releases: set[int] = set()
        self._has_forced_recovery = False
        # Element n is the time at which a reply first announced release n + 1 or a later one.
        self._release_times: list[float] = []
        self.request_times: dict[int, float] = {}
        self._refusals: list[Json] = []
        self._observation_counts: dict[int, int] = {}
        # `last_release` and the announced release, for each status without a release.
        self._empty_views: set[tuple[int, int]] = set()

    def process_restore(self, saved_at: float) -> None:
        """Forgets the releases after `saved_at`. The number of a release that a site saw stays in use."""
        saved_count = bisect.bisect(self._release_times, saved_at)
        # An agent can have seen one release more than the recording clients.
        self._lost_releases |= set(range(saved_count + 1, len(self._release_times) + 2))
        self._empty_views = {view for view in self._empty_views if view[0] <= saved_count}
        del self._release_times[saved_count:]
        self._forget_releases(max(saved_count, self._highest_site_release))

    def process_force(self) -> None:
        """A silent site's release numbers are unknown to the cluster."""
        self._has_forced_recovery = True
        self._highest_site_release = len(self._release_times)
        self._forget_releases(self._highest_site_release)

    def _forget_releases(self, last_kept: int) -> None:
        self._releases = {number: release for number, release in self._releases.items() if number <= last_kept}

    def process_call(self, call: Json) -> None:
        path, status, request, body = (call[key] for key in ("path", "status", "request", "body"))
        if path in RELEASE_PATHS and request:
            self.request_times.setdefault(request["release"], call["started"])
        if path in RELEASE_PATHS and status in (400, 409):
            self._refusals.append(call)
        elif status != 200 or body is None:
            return
        elif path in RELEASE_PATHS and request:
            is_requested = (
                request.items() <= body.items()
                and path.endswith("rollback") == bool(body.get("restored_release"))
                and (path.endswith("rollback") or path.endswith("withdrawal") == bool(body.get("is_withdrawal")))
            )
            self._require(is_requested, "operator", f"the release {request} got {body}")
            self._observe_release(call, body)
        elif path in ("/v1/poll", "/v1/status"):
            self._observe_view(call, body)
        elif path.endswith("/description"):
            self._observation_counts[body["run"]] = count_observations(body)

    def _observe_view(self, call: Json, view: Json) -> None:
        announced, number = bisect.bisect(self._release_times, call["started"]), 0
        if release := view.get("release") or view.get("withdrawal"):
            number = release["release"]
            is_consistent = bool(view.get("release")) != bool(release.get("is_withdrawal"))
            self._require(is_consistent, "plant", f"release {number} is announced as the wrong kind")
            self._observe_release(call, release)
        elif "state" in view and announced:
            number = view["state"]["last_release"]
            self._empty_views.add((number, announced))
        self._require(number >= announced, "P4", f"got release {number} after release {announced}")
        if call["client"] != "operator":
            self._highest_site_release = max(self._highest_site_release, number)

    def _observe_release(self, call: Json, release: Json) -> None:
        first = self._releases.setdefault(release["release"], release)
        self._require(first == release, "P1", f"the release {first} changed to {release}")
        self._release_times += [call["time"]] * (release["release"] - len(self._release_times))

    def check_final_state(self, ledger: Json, manifests: dict[int, Json], lost_versions: set[int]) -> None:
        releases = {release["release"]: release for release in ledger["releases"]}
        lost = self._lost_releases - set(releases)
        for previous, number in itertools.pairwise([0, *releases]):
            if self._has_forced_recovery and number > EPOCH_STRIDE and number % EPOCH_STRIDE == 1:
                lost.update(range(previous + 1, number))
        expected_numbers = [number for number in range(1, max(releases, default=0) + 1) if number not in lost]
        self._require(list(releases) == expected_numbers, "P1", f"the releases are {list(releases)}")
        for number, release in self._releases.items():
            is_kept = number in lost or releases.get(number) == release
            self._require(is_kept, "P1", f"announced release {number} is missing or changed")
        for number, announced in self._empty_views:
            is_withdrawn = releases.get(number, {}).get("is_withdrawal")
            self._require(is_withdrawn, "P4", f"got release 0 after release {announced}")
        for number, release in releases.items():
            is_allowed = release["is_withdrawal"] or is_trained(manifests[release["version"]])
            self._require(is_allowed, "plant", f"release {number} is untrained")
        self._check_refusals(releases, manifests, self._check_rollbacks(releases, lost_versions))

    def _check_rollbacks(self, releases: dict[int, Json], lost_versions: set[int]) -> set[int]:
        """Replays the releases as an undo stack. Returns those after which a rollback has a target."""
        stack, reversible_releases = list[int | None](), set()
        for number, release in releases.items():
            version = get_released_version(release)
            if release["restored_release"]:
                skipped = {*stack[-1:], *lost_versions}
                while stack and stack[-1] in skipped:
                    stack.pop()
                message = f"rollback {number} gave version {version}, expected {stack[-1:]}"
                self._require(stack[-1:] == [version], "operator", message)
            else:
                stack.append(version)
            if set(stack) - {version} - lost_versions:
                reversible_releases.add(number)
        return reversible_releases

    def _check_refusals(self, releases: dict[int, Json], manifests: dict[int, Json], reversible: set[int]) -> None:
        for call in self._refusals:
            request = call["request"]
            if call["status"] == 400:
                manifest = manifests.get(request.get("version"))
                is_justified = manifest is not None and not is_trained(manifest)
            elif releases.get(request["release"], {}).get("run"):
                is_justified = releases[request["release"]]["version"] != request.get("version")
            else:
                is_justified = call["path"].endswith("rollback") and request["release"] - 1 not in reversible
            self._require(is_justified, "operator", f"{call['path']} refused {request} for no reason")

    def check_release_rule(
        self, releases: list[Json], manifests: dict[int, Json], scores: dict[int, float], tolerance: float
    ) -> None:
        """Checks the releases of runs against the true `scores`. A version whose model was lost has its claimed one."""
        scores = {version: manifest["score"] for version, manifest in manifests.items()} | scores
        candidates = [manifest for manifest in manifests.values() if manifest["round"] and is_trained(manifest)]
        for previous, release in zip([None, *map(get_released_version, releases)], releases, strict=False):
            if not (run := release["run"]):
                continue
            version, versions = release["version"], [item["version"] for item in candidates if item["run"] == run]
            is_best = version in versions and scores[version] + tolerance >= max(scores[item] for item in versions)
            self._require(is_best, "operator", f"release {release['release']} is not the best version of its run")
            if previous is None:
                continue
            if self._observation_counts.get(manifests[previous]["run"]) == self._observation_counts.get(run):
                is_better = scores[version] + tolerance >= scores[previous]
                self._require(is_better, "operator", f"run {run} replaced a better release")
            else:
                self._require(tolerance, "operator", f"run {run} replaced a release that its command cannot score")
