"""Times a small task's run alone, beside a large task, and beside one whose reference command hangs.

    python3 -m benchmarks.scaling.several_tasks target/release/pessimist

Both tasks use the fault test's recording sites, which upload after at most 0.3 s. So the small run is mostly the
cluster's own time, and the large task sends round after round. The conditions alternate.
"""

import argparse
import asyncio
import json
import multiprocessing
import statistics
import tempfile
from pathlib import Path

from tools.fault_test.deployment import enrol_sites
from tools.fault_test.history import Recorder
from tools.fault_test.task import set_score_override, write_task
from tools.fault_test.workload import Workload, list_site_names
from tools.harness.cluster import Cluster

SMALL_SITE_COUNT = 5
CONDITIONS = ("alone", "large", "failing")


def create_workload(directory: Path, addresses: dict[str, str], site_count: int, history_name: str) -> Workload:
    return Workload(directory, addresses, Recorder(directory / history_name), site_count, agents=[])


def run_large_sites(root: Path, addresses: dict[str, str], site_count: int, prefix: str) -> None:
    async def run_sites() -> None:
        workload = create_workload(root, addresses, site_count, f"{prefix}.gz")
        workload.site_prefix = prefix
        workload.start_sites(seed=0, score_sign=1)
        await asyncio.Future()

    asyncio.run(run_sites())


async def measure_runs(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, list[float]]:
    large = create_workload(cluster.root, cluster.addresses, 0, "large.gz")
    large.learner_settings["critic_widths"] = [arguments.critic_width] * 2
    small = create_workload(cluster.root / "small", cluster.addresses, SMALL_SITE_COUNT, "small.gz")
    # Every site reports in every round, so that no run waits for a random straggler.
    small.operator.task, small.quorum_size = "small", SMALL_SITE_COUNT
    small.start_sites(seed=0, score_sign=1)
    seconds: dict[str, list[float]] = {condition: [] for condition in CONDITIONS}
    for index, condition in enumerate(["alone", *CONDITIONS * arguments.repeats]):
        if condition == "failing":
            await large.start_run(1000)
            await large.wait_for_status(lambda status: status["state"]["active_round"])
            set_score_override(cluster.control_directory, "hang")
        elif condition == "large":
            await large.start_run(1000)
        if condition != "alone":
            await large.wait_for_status(
                lambda status: status["state"]["active_round"] and status["round"]["reported_count"]
            )
        await small.start_run(arguments.round_count)
        run = (await small.wait_for_run_end())["run"]
        assert run["status"] == "completed", run
        duration_seconds = (run["finished_at_ms"] - run["started_at_ms"]) / 1000
        result = {"condition": condition, "seconds": duration_seconds}
        if condition != "alone":
            other = (await large.get_status())["run"]
            assert other["status"] == "running", other
            result |= {key: other[key] for key in ("published_count", "refused_count")}
            await large.cancel_run()
            # The last uploads must not count against the next condition.
            await asyncio.sleep(6)
        if condition == "failing":
            set_score_override(cluster.control_directory, None)
        print(json.dumps(result), flush=True)
        # The first run also creates the initial version.
        if index > 0:
            seconds[condition].append(duration_seconds)
    await asyncio.gather(large.close_clients(), small.close_clients())
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("--process-count", type=int, default=4, help="for the large task's sites")
    parser.add_argument("--site-count", type=int, default=30, help="in each of those processes")
    parser.add_argument("--critic-width", type=int, default=512, help="8 gives uploads of 12 kB, and 512 of 2 MB")
    parser.add_argument("--round-count", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster(arguments.binary, Path(directory)) as cluster:
        root, prefixes = cluster.root, [f"large-{index}" for index in range(arguments.process_count)]
        write_task(root / "task", cluster.control_directory, 1, has_fleet_check=False)
        write_task(root / "small/task", None, 1, has_fleet_check=False, name="small")
        cluster.create_cluster()
        for name in cluster.addresses:
            with (root / name / "coordinator.toml").open("a") as config:
                config.write("\n[storage]\nupload_retention_bytes = 0\n")
            cluster.start_node(name, "--bootstrap")
        cluster.wait_for_nodes(3)
        cluster.run_command("tasks", "propose", "small/task")
        (root / "small/cluster").symlink_to(root / "cluster")
        asyncio.run(enrol_sites(cluster.binary, root / "small", list_site_names(SMALL_SITE_COUNT), "--task", "small"))
        names = [name for prefix in prefixes for name in list_site_names(arguments.site_count, prefix)]
        asyncio.run(enrol_sites(cluster.binary, root, names))
        with multiprocessing.get_context("spawn").Pool(arguments.process_count) as pool:
            for prefix in prefixes:
                pool.apply_async(run_large_sites, (root, cluster.addresses, arguments.site_count, prefix))
            seconds = asyncio.run(measure_runs(cluster, arguments))
    for condition, values in seconds.items():
        ratio = statistics.median(values) / statistics.median(seconds["alone"])
        print(f"{condition}: {values} s; the median is {ratio:.2f} times that alone")


if __name__ == "__main__":
    main()
