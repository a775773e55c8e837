"""Samples what a process and its cores do."""

import collections
import contextlib
import os
import re
import subprocess
import time
from pathlib import Path
from typing import Any

PROFILE_HERTZ = 97
# The first pattern that matches a frame of the call chain decides. All other samples count as computing.
PROFILE_CATEGORIES = {
    "network": re.compile(r"tcp_|sock_|inet_|net_rx_|ip_rcv|ip_output"),
    "files": re.compile(r"ext4_|xfs_|jbd2_|blk_|vfs_(fsync|statx|unlink|rename)|filemap_|path_(openat|lookupat)"),
}


def read_sample(process_id: int, cores: range, interface: str) -> dict[str, float]:
    """Times are cumulative seconds. The traffic is that of all processes on `interface`."""
    tick, directory = 1 / os.sysconf("SC_CLK_TCK"), Path(f"/proc/{process_id}")
    fields = (directory / "stat").read_text().rsplit(")", 1)[1].split()
    core_lines = Path("/proc/stat").read_text().splitlines()[1:]
    core_ticks = [list(map(int, core_lines[core].split()[1:])) for core in cores]
    traffic = re.findall(rf"^\s*{re.escape(interface)}:(.*)", Path("/proc/net/dev").read_text(), re.M)[0].split()
    return {
        "time_ms": time.time() * 1000,
        "user": int(fields[11]) * tick,
        "system": int(fields[12]) * tick,
        "idle": sum(ticks[3] for ticks in core_ticks) * tick,
        "disk_wait": sum(ticks[4] for ticks in core_ticks) * tick,
        "stolen": sum(ticks[7] for ticks in core_ticks) * tick,
        "received_bytes": int(traffic[0]),
        "sent_bytes": int(traffic[8]),
        "packet_count": int(traffic[1]) + int(traffic[9]),
        "resident_mb": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6,
        "written_mb": int(re.findall(r"^write_bytes: (\d+)", (directory / "io").read_text(), re.M)[0]) / 1e6,
        # Since Linux 6.2, this is the number of entries.
        "descriptor_count": (directory / "fd").stat().st_size,
    }


class Sampler:
    """Continues the cumulative values across the restarts of a process."""

    def __init__(self, cores: range, interface: str) -> None:
        self.cores, self.interface, self.process_id = cores, interface, 0
        self.samples: list[dict[str, float]] = []
        self.offsets: dict[str, float] = {}

    def record_sample(self, process_id: int) -> None:
        if self.samples and process_id != self.process_id:
            self.offsets = {key: self.samples[-1][key] for key in ("user", "system", "written_mb")}
        self.process_id = process_id
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            sample = read_sample(process_id, self.cores, self.interface)
            self.samples.append({key: value + self.offsets.get(key, 0) for key, value in sample.items()})


def create_profile_command(process_id: int, path: Path) -> list[object]:
    options = ["-q", "-g", "-e", "cpu-clock", "-F", PROFILE_HERTZ, "-k", "CLOCK_REALTIME"]
    return ["perf", "record", *options, "-p", process_id, "-o", path]


def summarize_profile(path: Path) -> dict[str, Any]:
    """Returns the CPU seconds of each category in each 100 ms of Unix time, and those of the top functions."""
    text = subprocess.check_output(["perf", "script", "-i", path, "-F", "time,ip,sym"], text=True, errors="replace")
    intervals: dict[int, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    functions: collections.Counter[str] = collections.Counter()
    for sample in filter(None, map(str.strip, text.split("\n\n"))):
        seconds, frames = sample.split(":", 1)
        kernel_frames = " ".join(re.findall(r"^\s*ffff[0-9a-f]{12} (\S+)", frames, re.M))
        category = next(
            (name for name, regex in PROFILE_CATEGORIES.items() if regex.search(kernel_frames)), "computing"
        )
        intervals[int(float(seconds) * 10) * 100][category] += 1 / PROFILE_HERTZ
        functions[frames.strip().partition("\n")[0].partition(" ")[2]] += 1
    return {"intervals": intervals, "functions": {name: n / PROFILE_HERTZ for name, n in functions.most_common(300)}}
