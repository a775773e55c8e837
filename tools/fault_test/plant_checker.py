"""Checks the promises of docs/advice.md and docs/site.md to a plant."""

import math
from collections.abc import Iterator

from .history import Json
from .task import FORCE_LIMITS, FORCE_RAMP_PER_STEP

SETPOINT_TOLERANCE = 1e-3


def find_advice_errors(event: Json) -> Iterator[str]:
    """`policy` is the installed file's output for `row`, or `None` without a file or a position."""
    row, policy, answer = event["row"], event["policy"], event["answer"]
    if answer["status"] in ("baseline", "declined"):
        if answer["setpoints"]:
            yield f"the fallback has setpoints: {answer}"
        if policy and policy["is_valid"]:
            yield f"a valid policy gave no advice: {answer}"
        return
    force = answer["setpoints"]["force"]
    # A live row holds the setpoint that is in force.
    lower = max(FORCE_LIMITS[0], row["force"] - FORCE_RAMP_PER_STEP)
    upper = min(FORCE_LIMITS[1], row["force"] + FORCE_RAMP_PER_STEP)
    if not lower - SETPOINT_TOLERANCE <= force <= upper + SETPOINT_TOLERANCE:
        yield f"the setpoint {force} exceeds the limits and ramp, {lower} to {upper}"
    if not policy:
        yield f"{row} got advice without an installed policy or a position"
    elif not policy["is_valid"]:
        yield f"{row} got advice despite a veto or an unfamiliar state"
    elif abs(force - min(max(policy["action"], lower), upper)) > SETPOINT_TOLERANCE:
        yield f"the setpoint {force} is not from the installed policy, {policy}"


def is_undone_by(reversal: Json, version_hash: str | None, releases: list[Json]) -> bool:
    """A withdrawal undoes every version, and a rollback those that were released after its target."""
    numbers = range((reversal["restored_release"] or reversal["release"]) + 1, reversal["release"])
    return reversal["is_withdrawal"] or any(
        release["hash"] == version_hash for release in releases if release["release"] in numbers
    )


def find_installation_errors(
    events: list[Json], releases: list[Json], request_times: dict[int, float]
) -> Iterator[str]:
    """The manifest hashes that each plant installed must be a subsequence of the released ones. `None` is no policy.

    `request_times` has the time of the first request for each release number.
    """
    hashes = [None if release["is_withdrawal"] else release["hash"] for release in releases]
    indices: dict[str, int] = {}
    # For each site, the latest release whose policy it has removed after a rollback.
    removed_indices: dict[str, int] = {}
    for event in events:
        site, installed_hash, start = event["site"], event["installed_hash"], indices.get(event["site"], 0)
        requested = [release for release in releases if request_times.get(release["release"], math.inf) < event["time"]]
        if installed_hash is None and not any(
            release["is_withdrawal"] for release in releases[start:] if release in requested
        ):
            # After a rollback, the agent removes the undone policy before it has derived the restored one.
            candidate_hashes = hashes[start:] if site not in indices else hashes[start : start + 1]
            reversals = [release for release in releases[start + 1 :] if release in requested]
            if not any(is_undone_by(release, item, releases) for release in reversals for item in candidate_hashes):
                yield f"{site} has no policy, although nothing has undone its last release"
            elif site in indices:
                removed_indices[site] = start
        elif installed_hash in hashes[(start := max(start, removed_indices.get(site, -1) + 1)) :]:
            indices[site] = hashes.index(installed_hash, start)
            later_reversals = [release for release in releases[indices[site] + 1 :] if release in requested]
            if event["is_unleased"] and not any(
                is_undone_by(item, installed_hash, releases) for item in later_reversals
            ):
                yield f"the lease of {site} omits {installed_hash}, which nothing has undone"
        else:
            yield f"{site} installed {installed_hash}, which is not its last release or a later one"
