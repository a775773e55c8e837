"""Checks the promise of docs/monitoring.md: every source reports the true state of each node."""

from collections.abc import Iterator

from .history import Json

UNREADY_KINDS = {"not_joined", "no_quorum", "disk_full", "disk_failing", "down"}
# A node must not report these unless they were injected.
EXACT_KINDS = {"disk_full", "disk_failing", "wrong_clock", "down"}


def find_health_errors(event: Json) -> Iterator[str]:
    """`expected` maps each node to its problems. A source's report has `is_ready`, and `kinds` if it lists them."""
    is_healthy = not any(event["expected"].values())
    for node, expected_kinds in event["expected"].items():
        for source, reports in event["reports"].items():
            report = reports.get(node) or {"is_ready": False, "kinds": ["down"]}
            # Both mean that the quorum is lost. They differ in the remedy.
            kinds = {kind.replace("awaited_replica", "no_quorum") for kind in report.get("kinds", expected_kinds)}
            false_kinds = (kinds if is_healthy else kinds & EXACT_KINDS) - set(expected_kinds)
            is_ready = UNREADY_KINDS.isdisjoint(expected_kinds)
            if false_kinds or not kinds >= set(expected_kinds) or report["is_ready"] != is_ready:
                yield f"{event['name']}: {source} reports {report} for {node}, expected {expected_kinds}"
