"""Times every command and endpoint at several sizes, and prints a table in milliseconds.

    cargo build --release --bin pessimist --example load
    python3 -m benchmarks.scaling.run

Each figure is one run. `site` is timed within `local`, and `demo` has a fixed size.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import pyarrow
import pyarrow.csv
import pyarrow.parquet
from blake3 import blake3

from tools.fault_test.site_history import EMPTY_CURSOR
from tools.fault_test.uploads import create_upload
from tools.harness.cluster import find_free_address

from .cluster import REPLICA_NAMES, SETTINGS, SITE, TimedCluster
from .plant import time_plant_commands
from .processes import Runner, Timings, time_commands

OPENAPI_PATH = Path(__file__).parents[2] / "docs/openapi.json"
# `enrol`, `nodes add`, `nodes remove`, `recover --force` and `tasks` are timed instead. A discard is not timed.
OPERATIONS_OF_COMMANDS = {"enrol_site", "add_node", "remove_node", "finish_recovery"}
OPERATIONS_OF_COMMANDS |= {"propose_task", "activate_task", "discard_task"}


class Size(NamedTuple):
    site_count: int
    round_count: int
    row_count: int
    # The length of one plant's log and trial, relative to the usual one.
    plant_scale: float


SIZES = {
    "small": Size(3, 4, 30_000, 0.1),
    "usual": Size(120, 40, 3_000_000, 1),
    "10x-sites-and-rows": Size(1200, 40, 30_000_000, 10),
    "10x-rounds": Size(120, 400, 30_000, 0.1),
}


def write_logs(directory: Path, row_count: int) -> None:
    """Repeats a generated log under new series names. The live stream has a hundredth of the rows."""
    table = pyarrow.parquet.read_table(directory / "fleet/reference.parquet").slice(0, 300)
    series_index = table.schema.get_field_index("series")
    names = (pyarrow.repeat(str(index), len(table)) for index in range(row_count // len(table)))
    log = pyarrow.concat_tables(table.set_column(series_index, "series", name) for name in names)
    pyarrow.parquet.write_table(log, directory / "log.parquet")
    pyarrow.csv.write_csv(log.slice(0, row_count // 100), directory / "live.csv")


def time_offline_commands(runner: Runner, size: Size) -> Timings:
    yield from time_commands(runner, f"generate | fleet --sites {size.site_count} --scale 0.01")
    write_logs(runner.directory, size.row_count)
    night = f"fleet --rounds 2 --settings '{SETTINGS}'"
    policy = "--policy policy.onnx --task fleet/task.toml"
    yield from time_commands(
        runner,
        f"compare | {night} --policy-output policy.onnx",
        f"local | {night} --output out",
        "evaluate | fleet policy.onnx",
        "check-log | fleet/task.toml log.parquet",
        f"advise | {policy} log.parquet",
        f"advise --live | {policy} <live.csv",
        "completions | bash",
    )
    (runner.directory / "log.parquet").unlink()


class EndpointTimer:
    def __init__(self, cluster: TimedCluster) -> None:
        self.cluster = cluster
        paths = json.loads(OPENAPI_PATH.read_text())["paths"]
        self.routes = {
            operation["operationId"]: (method.upper(), path, "site" if "site" in operation["tags"] else "operator")
            for path, operations in paths.items()
            for method, operation in operations.items()
        }
        self.parameters: dict[str, object] = {"site": SITE, "run": 1, "round": 1, "version": 1}
        self.seconds: dict[str, float] = {}

    def call_operation(self, operation: str, body: object = None, query: str = "") -> bytes:
        method, path, role = self.routes[operation]
        reply = self.cluster.send_request(role, method, path.format_map(self.parameters) + query, body)
        assert reply.status in (200, 204), (operation, reply.body)
        self.seconds[operation] = reply.seconds
        return reply.body

    def call_operator_writes(self, size: Size) -> None:
        parameters = {"round_count": 1, "learner_settings": SETTINGS}
        self.call_operation("register_sites", {"sites": [f"site-{index:04}" for index in range(size.site_count)]})
        self.call_operation("create_token", {"lifetime_seconds": 60})
        self.call_operation("set_site_status", {"status": "active"})
        self.call_operation("set_schedule", {"start_time": "00:00", "time_zone": "UTC", "parameters": parameters})
        self.call_operation("clear_schedule")
        self.call_operation("set_release_hold", {"held": False})
        last_release = json.loads(self.call_operation("get_status"))["state"]["last_release"]
        self.call_operation("release_version", {"release": last_release + 1, "version": 2})
        self.call_operation("withdraw_release", {"release": last_release + 2})
        self.call_operation("roll_back_release", {"release": last_release + 3})
        self.call_operation("revoke_identity", {"role": "monitor", "name": "stolen"})
        (self.cluster.root / "archive").mkdir()
        self.call_operation("attach_archive", (self.cluster.root / "archive").as_uri())
        self.call_operation("detach_archive")
        run = json.loads(self.call_operation("start_run", {"request_id": "scaling", "parameters": parameters}))
        self.parameters["run"] = run["run"]

    def call_site_cycle(self) -> None:
        round_record = self.cluster.wait_for_round()
        self.parameters["round"] = round_record["round"]
        self.call_operation("poll_cluster", {})
        upload = create_upload(json.loads(self.call_operation("get_run_description")), SITE, round_record, seed=0)
        query = f"?hash={blake3(upload).hexdigest()}&size_bytes={len(upload)}"
        assert json.loads(self.call_operation("send_upload", upload, query))["status"] == "pending"
        self.call_operation("get_transfer", query=query)
        self.call_operation("get_upload")
        self.call_operation("renew_certificate")
        self.call_operation("cancel_run")
        self.parameters["round"] = 1

    def call_remaining_reads(self) -> None:
        self.parameters["bundle"] = json.loads(self.call_operation("list_tasks"))["active"]["bundle"]
        for operation, (method, _, _) in self.routes.items():
            if method == "GET" and operation not in self.seconds:
                self.call_operation(operation)

    def call_hand_back(self, page: object, model: bytes) -> None:
        epoch = json.loads(self.call_operation("return_decisions", {"latest": page}))["epoch"]
        self.call_operation("return_model", model)
        self.call_operation("report_site", {"epoch": epoch, "history": {"round": 1, "release": 0}})

    def list_timings(self) -> Timings:
        assert self.routes.keys() - self.seconds.keys() == OPERATIONS_OF_COMMANDS
        return ((" ".join(self.routes[operation][:2]), seconds) for operation, seconds in self.seconds.items())


def time_dashboard(runner: Runner) -> Timings:
    with runner.start_process("dashboard --port 0", stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            url = process.stdout.readline().decode().strip()
            for path in ("", "runs", "runs/1", "releases", "releases/1", "versions", "versions/1", "sites/site-0001"):
                started_at = time.monotonic()
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url + path).read()
                yield f"dashboard /{path}", time.monotonic() - started_at
        finally:
            process.terminate()


def time_operator_commands(cluster: TimedCluster) -> Timings:
    runner, node = cluster.runner, f"d={find_free_address()}"
    yield from time_commands(
        runner,
        *("status", "audit", "nodes list", "uploads --round 1", "uploads --site | site-0001"),
        *("sites list", "sites invite | new", "sites suspend | site-0001", "sites resume | site-0001"),
        *("sites revoke | site-0002", "runs list", "runs show | 1", "runs wait | 1", "runs start", "runs cancel"),
        *("tasks propose | task", "tasks show", "tasks activate"),
        *("schedule set | 00:00 --time-zone UTC", "schedule show", "schedule clear"),
        *("versions list", "versions show | 1", "versions export | 1 exported.onnx", "releases list"),
        *("releases create | 2", "releases rollback", "releases withdraw", "releases hold", "releases resume"),
        *("cluster issue | second --credentials second", "keys revoke | operator second", "keys list", "savings"),
        "cluster create | --task task --directory unused x=localhost:7400 y=localhost:7402 z=localhost:7404",
        f"cluster create-node | {node} --task task",
    )
    yield from time_dashboard(runner)
    cluster.copy_node_directory("d")
    cluster.start_node("d")
    yield from time_commands(runner, f"nodes add | {node}", "nodes remove | d")


def time_own_removal(cluster: TimedCluster) -> Timings:
    """A client may send a removal to the node that it removes, which then receives no more entries."""
    address = cluster.addresses["e"] = find_free_address()
    cluster.runner.run_command(f"cluster create-node e={address} --task task")
    cluster.copy_node_directory("e")
    cluster.start_node("e")
    cluster.runner.run_command(f"nodes add e={address}")
    reply = cluster.send_request("operator", "DELETE", "/v1/nodes/e", node="e")
    assert reply.status == 204, reply.body
    yield "DELETE /v1/nodes/{name}, on that node", reply.seconds


def time_cluster(runner: Runner, size: Size) -> Timings:
    cluster = TimedCluster(runner)
    endpoints, config = EndpointTimer(cluster), "--config a/coordinator.toml"
    with cluster.run_replicas():
        load_options = [f"--site-count={size.site_count}", f"--round-count={size.round_count}", "--settings", SETTINGS]
        load_command = [str(runner.binary.parent / "examples/load"), "cluster", "task", *load_options]
        started_at = time.monotonic()
        subprocess.run(load_command, cwd=runner.directory, stdout=subprocess.DEVNULL, check=True)
        yield "(one round of the load generator)", (time.monotonic() - started_at) / size.round_count
        runner.run_command("runs wait 1")
    with cluster.run_replicas() as seconds:
        yield "coordinator (restart of all)", seconds
        yield "enrol", cluster.time_enrolment()
        endpoints.call_operator_writes(size)
        endpoints.call_site_cycle()
        endpoints.call_remaining_reads()
        yield from time_operator_commands(cluster)
        yield from time_own_removal(cluster)
        yield from time_commands(runner, f"backup | backup {config}")
        view = cluster.send_request("site", "POST", "/v1/poll", {"decisions": EMPTY_CURSOR}).parse_json()
        model = endpoints.call_operation("download_model")
    yield from time_commands(runner, "recover --verify | backup", "recover | backup")
    for name in REPLICA_NAMES:
        cluster.install_epoch(name)
    shutil.copy(cluster.root / "cluster/operator/ca.pem", cluster.root / SITE / "credentials")
    with cluster.run_replicas():
        endpoints.call_hand_back(view["decisions"]["page"]["page"], model)
        yield from time_commands(runner, "recover --force")
    yield from time_commands(runner, "cluster rotate-authority")
    yield from endpoints.list_timings()


GROUPS: dict[str, Callable[[Runner, Size], Timings]] = {
    "fleet": time_offline_commands,
    "plant": lambda runner, size: time_plant_commands(runner, size.plant_scale),
    "cluster": time_cluster,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    arguments = parser.parse_args()
    os.environ["PESSIMIST_CLOCK"] = "feed"
    rows: dict[str, list[str]] = {}
    for name in arguments.sizes:
        with tempfile.TemporaryDirectory() as directory:
            runner = Runner(arguments.binary.resolve(), Path(directory))
            for group in arguments.groups:
                for label, seconds in GROUPS[group](runner, SIZES[name]):
                    print(f"{name}: {label}: {seconds:.3f} s", file=sys.stderr)
                    rows.setdefault(label, []).append(f"{1000 * seconds:,.0f}")
    print(f"| Milliseconds | {' | '.join(arguments.sizes)} |\n|---|{'---:|' * len(arguments.sizes)}")
    for label, cells in rows.items():
        print(f"| `{label}` | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
