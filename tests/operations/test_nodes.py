"""Set-up errors, restarts and workers."""

import pytest

from tools.harness.cluster import find_free_address, wait_until


def test_replicas_are_restarted_one_at_a_time_during_a_run(fleet):
    fleet.start_run(10_000)
    for name in "abc":
        fleet.stop_process(name)
        fleet.wait_for_rounds(2)
        fleet.start_node(name)
        fleet.wait_for_nodes(3)
    fleet.wait_for_rounds(2)
    [run] = fleet.run_command("runs", "list")
    assert (run["status"], run["refused_count"]) == ("running", 0)
    assert fleet.run_command("audit")["warnings"] == []
    fleet.run_command("audit", "--config", "site.toml", machine="north")


def test_worker_joins_and_leaves_during_a_run(fleet):
    address = find_free_address()
    fleet.start_run(10_000)
    fleet.run_command("cluster", "create-node", f"w={address}", "--task", "task", "--worker")
    fleet.copy_node_directory("w")
    assert not (fleet.root / "w/credentials/ca-key.pem").exists()
    fleet.start_node("w")
    nodes = fleet.run_command("nodes", "add", f"w={address}", "--worker")
    assert [node["member"]["role"] for node in nodes if node["address"] == address] == ["worker"]
    wait_until(lambda: address in (fleet.root / "north/credentials/replicas.toml").read_text(), "the worker's address")
    fleet.wait_for_rounds(3)

    assert len(fleet.run_command("nodes", "remove", "w")) == 3
    fleet.stop_process("w")
    fleet.wait_for_rounds(3)
    fleet.run_command("audit")


def test_node_list_names_each_failure_without_a_quorum(cluster):
    for name in "bc":
        cluster.stop_process(name)
    nodes = {node["address"]: node for node in cluster.run_command("nodes", "list")}
    assert nodes[cluster.addresses["a"]]["health"]["name"] == "a"
    assert all("connection refused" in nodes[cluster.addresses[name]]["error"] for name in "bc")


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (["--task", "task", "127.0.0.1:7400"], "expected NAME=HOST:PORT"),
        (["--task", "task", "../a=127.0.0.1:7400"], "NAME must be"),
        (["--task", "task", "a=https://127.0.0.1:7400"], "HOST must be"),
        (["--task", "task", "a=127.0.0.1:7400", "b=127.0.0.1:7401"], "two nodes use 127.0.0.1:7401"),
        (["--task", "absent", "a=127.0.0.1:7400"], "absent/task.toml"),
        (["--task", "task", "--directory", "task", "a=127.0.0.1:7400"], "is not empty"),
    ],
)
def test_invalid_cluster_is_refused_before_anything_is_written(deployment, arguments, expected):
    paths = sorted(deployment.root.rglob("*"))
    result = deployment.run_process("cluster", "create", *arguments)
    assert result.returncode != 0 and expected in result.stderr
    assert sorted(deployment.root.rglob("*")) == paths


def test_node_directory_holds_no_site_log_and_no_operator_key(deployment):
    (deployment.root / "task/sites").mkdir()
    (deployment.root / "task/sites/north.csv").write_text("private")
    deployment.run_command("cluster", "create", "--task", ".", "a=127.0.0.1:7400", machine="task")
    copied_paths = (deployment.root / "task/cluster/nodes/a/task").rglob("*")
    assert sorted(path.name for path in copied_paths) == ["check.sh", "reference.csv", "task.toml"]
