"""Divides the first round of a finished `pessimist local` into its phases, for `benchmarks.night`."""

import json
import re
import time
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

ANALYSIS_PATTERN = re.compile(r"^(\S+) .* imported the log .*transition_count=(\d+)", re.MULTILINE)
LAST_SITE_COUNT = 12


class CpuSample(NamedTuple):
    unix_seconds: float
    ticks: dict[str, int]


def sample_cpu() -> CpuSample:
    """Returns the time that all cores have spent in each state."""
    user, nice, system, idle, disk, interrupt, soft_interrupt, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    ticks = {"user": user + nice, "kernel": system + interrupt + soft_interrupt, "disk": disk, "idle": idle}
    return CpuSample(time.time(), ticks | {"steal": steal})


def compute_cpu_percentages(samples: list[CpuSample], start_seconds: float, end_seconds: float) -> dict[str, int]:
    times = [sample.unix_seconds for sample in samples]
    ticks = {}
    for state in samples[0].ticks:
        first, last = np.interp([start_seconds, end_seconds], times, [sample.ticks[state] for sample in samples])
        ticks[state] = last - first
    return {state: round(100 * count / max(sum(ticks.values()), 1)) for state, count in ticks.items()}


def measure_first_round(output: Path, cpu_samples: list[CpuSample]) -> dict[str, Any]:
    """Returns the seconds from the round's opening until 50%, 90% and all of its sites had ended each phase."""
    ledger = json.loads((output / "ledger.json").read_text())
    record = max((record for record in ledger["rounds"] if record["index_in_run"] == 0), key=lambda item: item["round"])
    uploads = [upload for upload in ledger["uploads"] if upload["round"] == record["round"]]
    uploads.sort(key=lambda upload: upload["received_at_ms"])
    end_times: dict[str, list[float]] = {"import": [], "analysis": [], "upload": []}
    transition_counts = []
    for upload in uploads:
        import_record = json.loads((output / "state/sites" / upload["site"] / "data/import.json").read_text())
        timestamp, count = ANALYSIS_PATTERN.findall((output / f"logs/sites/{upload['site']}.log").read_text())[-1]
        end_times["import"].append(import_record["imported_at_ms"] / 1000)
        end_times["analysis"].append(datetime.fromisoformat(timestamp).timestamp())
        end_times["upload"].append(upload["received_at_ms"] / 1000)
        transition_counts.append(int(count))
    opened_at = record["opened_at_ms"] / 1000
    return {
        **{
            name: (np.quantile(times, [0.5, 0.9, 1]) - opened_at).round(1).tolist() for name, times in end_times.items()
        },
        **{name: round(record[f"{name}_at_ms"] / 1000 - opened_at, 1) for name in ("sealed", "closed")},
        "site_count": len(uploads),
        "cpu_percent_until_90": compute_cpu_percentages(cpu_samples, opened_at, np.quantile(end_times["upload"], 0.9)),
        "median_transition_count": int(np.median(transition_counts)),
        "median_transition_count_of_last": int(np.median(transition_counts[-LAST_SITE_COUNT:])),
    }
