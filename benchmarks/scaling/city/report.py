"""Turns the measurements of one night into Markdown tables."""

import argparse
import bisect
import collections
import json
import math
import re
import statistics
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

PHASES = {
    "Notice the round": "noticed_ms",
    "Download the model": "downloaded_ms",
    "Train": "trained_ms",
    "Upload until acknowledged": "acknowledged_ms",
}
LEDGER_EVENTS = {"Quorum": "quorum_at_ms", "Seal": "sealed_at_ms", "Publication": "closed_at_ms"}
SLOW_SITE_SLOWDOWN = 2


def compute_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        print(f"| {' | '.join(f'{cell:,.2f}' if isinstance(cell, float) else str(cell) for cell in row)} |")
    print()


def measure_increase(process: Any, key: str, windows: Iterable[tuple[float, float]]) -> float:
    samples = process["samples"]

    def find_value(time_ms: float) -> float:
        index = bisect.bisect(samples, time_ms, key=lambda sample: sample["time_ms"])
        return float(samples[min(index, len(samples) - 1)][key])

    return sum(find_value(end) - find_value(start) for start, end in windows)


class Night:
    def __init__(self, directory: Path) -> None:
        self.ledger = json.loads((directory / "ledger.json").read_text())
        self.nodes = [json.loads(path.read_text()) for path in sorted(directory.glob("node-*.json"))]
        self.generators = [json.loads(path.read_text()) for path in sorted(directory.glob("generator-*.json"))]
        lines = [line for path in directory.glob("sites-*.jsonl") for line in path.read_text().splitlines()]
        self.sites = list(map(json.loads, lines))
        self.rounds = [
            item for item in self.ledger["rounds"] if item["sealed_at_ms"] and item["reason"] != "run_finished"
        ]
        # The first round includes the import and the pretraining.
        self.later_rounds = self.rounds[1:] or self.rounds
        self.cycles: dict[int, list[Any]] = collections.defaultdict(list)
        for site in self.sites:
            for cycle in site["cycles"]:
                self.cycles[cycle["round"]].append(cycle | {"slowdown": site["slowdown"]})

    def compute_phase_end(self, record: Any, key: str, percent: float) -> float:
        """Returns the seconds from the opening of the round, among the sites that trained in it."""
        times = (cycle[key] for cycle in self.cycles[record["round"]])
        return float(compute_percentile(times, percent) - record["opened_at_ms"]) / 1000

    def list_durations(self, cycle: Any, record: Any) -> list[float]:
        times = [record["opened_at_ms"], *(cycle[key] for key in PHASES.values())]
        return [(end - start) / 1000 for start, end in zip(times, times[1:], strict=False)]

    def print_summary(self) -> None:
        run, manifests = self.ledger["run"], self.ledger["manifests"]
        window = [(run["started_at_ms"], run["finished_at_ms"])]
        ends = [*(item["opened_at_ms"] for item in self.rounds[1:]), *(r["closed_at_ms"] for r in self.rounds[-1:])]
        seconds = [(end - item["opened_at_ms"]) / 1000 for item, end in zip(self.rounds, ends, strict=True)]
        serial_seconds = [(end - item["sealed_at_ms"]) / 1000 for item, end in zip(self.rounds, ends, strict=True)]
        upload_count = sum(len(site["cycles"]) for site in self.sites)
        cpu_seconds = sum(measure_increase(node, key, window) for node in self.nodes for key in ("user", "system"))
        outcomes = (outcome for site in self.sites for outcome in site["outcomes"] or [])
        merged_counts = [manifest["upload_count"] for manifest in manifests if manifest["round"]]
        night_seconds = (run["finished_at_ms"] - run["started_at_ms"]) / 1000
        policy_times = [(site["finished_ms"] or math.inf) - run["finished_at_ms"] for site in self.sites]
        rows = {
            "Sites; status; closed and published rounds": [
                len(self.sites),
                run["status"],
                len(seconds),
                len(merged_counts),
            ],
            "Night, s": [night_seconds],
            "Then until 50%, 90% and all sites have the release, s": [
                compute_percentile(policy_times, percent) / 1000 for percent in (50, 90, 100)
            ],
            "Later rounds: p50, slowest, s": [compute_percentile(seconds[1:], percent) for percent in (50, 100)],
            "Each round, s": [" ".join(f"{value:.1f}" for value in seconds)],
            "Of that, from the quorum to the seal, s": [
                " ".join(f"{(item['sealed_at_ms'] - item['quorum_at_ms']) / 1000:.1f}" for item in self.rounds)
            ],
            "From the seal to the next opening: p50, slowest, s": [
                compute_percentile(serial_seconds, percent) for percent in (50, 100)
            ],
            "Sites merged in a version: mean, least, %": [
                100 * summarize(merged_counts or [0]) / len(self.sites) for summarize in (statistics.fmean, min)
            ],
            "In each version, %": [" ".join(f"{100 * count / len(self.sites):.1f}" for count in merged_counts)],
            "Uploads merged a second": [sum(merged_counts) / night_seconds],
            "Uploads; rejected": [upload_count, dict(collections.Counter(o for o in outcomes if isinstance(o, str)))],
            "Upload and model, bytes": [self.ledger["upload_bytes"], max(site["model_bytes"] for site in self.sites)],
            "Nodes' CPU for an upload, ms": [1000 * cpu_seconds / max(upload_count, 1)],
            "Of that, on each node": [
                1000 * sum(measure_increase(node, key, window) for key in ("user", "system")) / max(upload_count, 1)
                for node in self.nodes
            ],
            "At the nodes' interfaces for an upload: received bytes, sent bytes, packets": [
                round(sum(measure_increase(node, key, window) for node in self.nodes) / max(upload_count, 1))
                for key in ("received_bytes", "sent_bytes", "packet_count")
            ],
            "Polls for an upload": [sum(site["poll_count"] for site in self.sites) / max(upload_count, 1)],
            "Calls that no replica answered": [sum(site["failure_count"] for site in self.sites)],
            "Faults: round, action, process": [
                f"{fault['round']} {fault['action']} {fault['name']} ({fault['target']})"
                for process in self.nodes + self.generators
                for fault in process["faults"]
            ],
            "Raft term": [max(self.ledger["terms"])],
            "Peak memory, MB": [round(max(s["resident_mb"] for s in node["samples"])) for node in self.nodes],
            "Peak descriptors": [max(s["descriptor_count"] for s in node["samples"]) for node in self.nodes],
            "Generators' peak descriptors": [max(s["descriptor_count"] for g in self.generators for s in g["samples"])],
            "Written, MB": [round(measure_increase(node, "written_mb", window)) for node in self.nodes],
        }
        cells = {name: [f"{v:,.2f}" if isinstance(v, float) else str(v) for v in row] for name, row in rows.items()}
        print_table(["", ""], [(name, "; ".join(row)) for name, row in cells.items()])

    def print_phases(self) -> None:
        groups = self.rounds[:1], self.later_rounds
        rows: list[list[object]] = []
        for name, key in PHASES.items():
            ends = [[self.compute_phase_end(item, key, p) for item in group] for group in groups for p in (50, 90, 100)]
            rows.append([name, *map(statistics.median, ends)])
        for name, key in LEDGER_EVENTS.items():
            first, later = (statistics.median((r[key] - r["opened_at_ms"]) / 1000 for r in group) for group in groups)
            rows.append([name, "", "", first, "", "", later])
        columns = ["First round: 50%", "90%", "Last", "Median later round: 50%", "90%", "Last"]
        print_table(["End of the phase, s after the opening", *columns], rows)

    def print_requests(self) -> None:
        durations = [self.list_durations(cycle, item) for item in self.rounds for cycle in self.cycles[item["round"]]]
        requests = {
            "Model download": [row[1] for row in durations],
            "Upload": [row[3] for row in durations],
            "Poll, beyond its wait": [delay / 1000 for site in self.sites for delay in site["poll_delays_ms"]],
        }
        rows = [[name, *(compute_percentile(values, p) for p in (50, 99, 100))] for name, values in requests.items()]
        print_table(["Request, s", "p50", "p99", "Slowest"], rows)

    def print_core_use(self) -> None:
        starts = [item["opened_at_ms"] for item in self.later_rounds]
        ends = [r["opened_at_ms"] + 1000 * self.compute_phase_end(r, "acknowledged_ms", 90) for r in self.later_rounds]
        windows, rows = list(zip(starts, ends, strict=True)), []
        for process in self.nodes + self.generators:
            keys = "user", "system", "disk_wait", "idle", "stolen"
            seconds = {key: measure_increase(process, key, windows) for key in keys}
            total = measure_increase(process, "time_ms", windows) / 1000 * process["core_count"]
            profile = collections.Counter[str]()
            for time_ms, amounts in process.get("profile", {}).get("intervals", {}).items():
                profile.update(amounts if any(start <= int(time_ms) + 50 < end for start, end in windows) else {})
            scale = (seconds["user"] + seconds["system"]) / (sum(profile.values()) or math.nan)
            other = total - sum(seconds.values())
            amounts = [*seconds.values(), other, *(profile[name] * scale for name in ("computing", "network", "files"))]
            shares = [f"{amount / total:.0%}".replace("nan%", "") for amount in amounts]
            byte_count = sum(measure_increase(process, key, windows) for key in ("received_bytes", "sent_bytes"))
            rows.append([process["name"], *shares, round(byte_count / 1e6 / total * process["core_count"])])
        columns = ["User", "Kernel", "Idle during disk I/O", "Idle", "Stolen", "Other", "Computing", "Network", "Files"]
        print_table(["Share of the cores until 90% are acknowledged", *columns, "Interface, MB/s"], rows)

    def print_stages(self) -> None:
        sums = collections.Counter[str]()
        for node in self.nodes:
            sums.update({name: float(value) for name, value in node["metrics"].items()})
        names = sorted(name for name in sums if "_seconds_sum" in name)
        rows = [
            [
                re.sub(r"pessimist_|_seconds_sum", "", name),
                1000 * sums[name] / (sums[name.replace("_sum", "_count")] or 1),
            ]
            for name in names
        ]
        print_table(["Stage in a replica", "Mean, ms"], rows)

    def print_tail(self) -> None:
        groups: dict[str, list[tuple[float, list[float]]]] = collections.defaultdict(list)
        for item in self.later_rounds:
            cycles = sorted(self.cycles[item["round"]], key=lambda cycle: cycle["acknowledged_ms"])
            for rank, cycle in enumerate(cycles, 1):
                bounds = {"First 90%": 0.9, "Next 9%": 0.99, "Last 1%": 1}
                group = next(name for name, bound in bounds.items() if rank <= bound * len(cycles))
                groups[group].append((cycle["slowdown"], self.list_durations(cycle, item)))
        rows = []
        for name, members in groups.items():
            means = map(statistics.fmean, zip(*(durations for _, durations in members), strict=True))
            slow_share = statistics.fmean(slowdown > SLOW_SITE_SLOWDOWN for slowdown, _ in members)
            rows.append([name, *means, f"{slow_share:.1%}"])
        print_table(["Sites of later rounds, mean s", *PHASES, "Slow machines"], rows)

    def list_wrong_answers(self) -> list[str]:
        errors = [f"{site['site']}: {site['error']}" for site in self.sites if site["error"]]
        if self.ledger["audit"]["exit_code"] != 0:
            errors.append(f"audit: {self.ledger['audit']['output']}")
        outcomes = collections.Counter(outcome for site in self.sites for outcome in site["outcomes"] or [])
        for manifest in self.ledger["manifests"]:
            if (count := outcomes[manifest["version"]]) != manifest["upload_count"]:
                errors.append(f"{count} receipts name version {manifest['version']}, not {manifest['upload_count']}")
        return errors


def print_report(arguments: argparse.Namespace) -> None:
    night = Night(arguments.results_directory)
    night.print_summary()
    if night.rounds:
        night.print_phases()
        night.print_requests()
        night.print_core_use()
        night.print_stages()
        night.print_tail()
    if errors := night.list_wrong_answers():
        sys.exit(f"{len(errors)} wrong answers, such as {errors[:3]}")
    print("Every receipt has its outcome in the ledger, and the audit passed.")
