"""Set-up errors, restarts and workers."""

import shutil
import tarfile
import time
import tomllib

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


def add_replica(cluster, name):
    cluster.addresses[name] = find_free_address()
    cluster.run_command("cluster", "create-node", f"{name}={cluster.addresses[name]}", "--task", "task")
    cluster.copy_node_directory(name)
    cluster.start_node(name)
    cluster.run_command("nodes", "add", f"{name}={cluster.addresses[name]}")


def test_node_list_without_a_quorum_shows_the_changes_of_another_operator(cluster):
    path = cluster.root / "cluster/operator/replicas.toml"
    outdated_text = path.read_text()
    add_replica(cluster, "d")
    cluster.run_command("nodes", "remove", "c")
    for name in "ab":
        cluster.lose_power(name)
    cluster.start_node("a")
    cluster.wait_for_problem("a", "awaited_replica")
    path.write_text(outdated_text)
    _, *rows, note = cluster.run_process("nodes", "list").stdout.splitlines()
    assert [row.split()[:3] for row in rows] == [[name, cluster.addresses[name], "voter"] for name in "abd"]
    assert note.startswith("No quorum confirms the membership")


def test_directory_from_before_the_growth_of_a_sole_replica_serves_nothing(deployment):
    deployment.start_cluster(names="a")
    deployment.kill_process("a")
    saved_directory = shutil.copytree(deployment.root / "a", deployment.root / "saved/a")
    deployment.start_node("a")
    for name in "bc":
        add_replica(deployment, name)
    deployment.run_command("releases", "hold")
    for name in "bc":
        deployment.kill_process(name)
    for stop_node in (deployment.kill_process, deployment.lose_power):
        stop_node("a")
        shutil.rmtree(deployment.root / "a")
        shutil.copytree(saved_directory, deployment.root / "a")
        deployment.start_node("a", "--bootstrap")
        deployment.wait_for_problem("a", "not_joined", "--sole-replica")
        assert deployment.call_node("a", "/v1/status", "cluster/operator")[0] == 503
    for name in "bc":
        deployment.start_node(name)
    deployment.wait_for_nodes(3)
    assert '"release_held":true' in deployment.call_node("a", "/v1/status", "cluster/operator")[1]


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
    with tarfile.open(deployment.root / "task/cluster/nodes/a/initial-task.tar") as archive:
        assert sorted(archive.getnames()) == ["check.sh", "reference.csv", "task.toml"]


def replace_replicas(cluster, *options, create_options=()):
    """Replaces a, b and c with d, e and f. `options` go to the `nodes` commands."""
    for old_name, name in zip("abc", "def", strict=True):
        cluster.addresses[name] = find_free_address()
        node = f"{name}={cluster.addresses[name]}"
        cluster.run_command("cluster", "create-node", node, "--task", "task", *create_options)
        cluster.copy_node_directory(name)
        cluster.start_node(name)
        cluster.run_command("nodes", "add", node, *options)
        cluster.run_command("nodes", "remove", old_name, *options)
        cluster.stop_process(old_name)


def list_configured_names(cluster, name):
    config = tomllib.loads((cluster.root / "cluster/nodes" / name / "coordinator.toml").read_text())
    return "".join(node["name"] for node in config["nodes"])


def read_addresses(cluster, directory):
    return set(tomllib.loads((cluster.root / directory / "replicas.toml").read_text())["addresses"])


def test_new_directories_list_the_replicas_that_another_operator_added(cluster):
    cluster.run_command("cluster", "issue", "second", "--credentials", "second")
    replace_replicas(cluster, "--credentials", "second")
    assert list_configured_names(cluster, "f") == "cdef"
    cluster.run_command("cluster", "issue", "third", "--credentials", "third")
    assert read_addresses(cluster, "third") == {cluster.addresses[name] for name in "def"}
    cluster.run_command("status", "--credentials", "third")


def test_worker_renews_its_certificate_after_all_replicas_were_replaced(cluster):
    node = f"w={find_free_address()}"
    cluster.run_command("cluster", "create-node", node, "--task", "task", "--worker", "--certificate-lifetime", "20s")
    cluster.copy_node_directory("w")
    cluster.start_node("w")
    cluster.run_command("nodes", "add", node, "--worker")
    replace_replicas(cluster)
    path, replaced_at = cluster.root / "w/credentials/certificate.pem", time.time()
    wait_until(lambda: path.stat().st_mtime > replaced_at, "a renewal")


def test_removed_node_does_not_block_its_reused_address(cluster):
    cluster.run_command("nodes", "remove", "c")
    cluster.stop_process("c")
    node = f"d={cluster.addresses['c']}"
    cluster.run_command("cluster", "create-node", node, "--task", "task")
    cluster.copy_node_directory("d")
    cluster.start_node("d")
    cluster.run_command("nodes", "add", node)
    cluster.run_command("cluster", "create-node", f"e={find_free_address()}", "--task", "task")
    assert list_configured_names(cluster, "e") == "abde"


def test_failed_node_creation_can_be_repeated(deployment):
    deployment.create_cluster()
    link = deployment.root / "task/dangling"
    link.symlink_to("absent")
    arguments = ["cluster", "create-node", f"d={find_free_address()}", "--task", "task"]
    assert "dangling" in deployment.run_process(*arguments).stderr
    link.unlink()
    deployment.run_command(*arguments)
    assert list_configured_names(deployment, "d") == "abcd"


def test_new_node_lists_the_replicas_whose_directories_were_moved(cluster):
    for name in "abc":
        shutil.rmtree(cluster.root / "cluster/nodes" / name)
    for name, address in [("d", find_free_address()), ("b", cluster.addresses["b"])]:
        cluster.run_command("cluster", "create-node", f"{name}={address}", "--task", "task")
    assert [list_configured_names(cluster, name) for name in "db"] == ["abcd", "acb"]

    shutil.rmtree(cluster.root / "cluster/nodes/b")
    cluster.kill_processes()
    result = cluster.run_process("cluster", "create-node", f"e={find_free_address()}", "--task", "task")
    assert result.returncode != 0 and "no node answers" in result.stderr
    cluster.run_command("cluster", "issue", "second", "--credentials", "second")
    assert read_addresses(cluster, "second") == set(cluster.addresses.values())


def test_node_of_another_cluster_is_neither_added_nor_announced(cluster):
    address = cluster.addresses["d"] = find_free_address()
    cluster.run_command("cluster", "create-node", f"d={address}", "--task", "task")
    cluster.copy_node_directory("d")
    path = cluster.root / "d/coordinator.toml"
    header, *entries = path.read_text().split("[[nodes]]")
    path.write_text(f"{header}[[nodes]]{entries[-1]}")
    cluster.start_node("d", "--bootstrap")
    wait_until(lambda: (cluster.root / "d/credentials/joined.txt").exists(), "the second cluster")
    wait_until(lambda: cluster.call_node("d", "/v1/ready")[0] == 204, "a ready node")
    result = cluster.run_process("nodes", "add", f"d={address}")
    assert result.returncode != 0 and "works in another cluster" in result.stderr
    assert len(cluster.run_command("nodes", "list")) == 3

    # A silent node is admitted.
    cluster.stop_process("d")
    cluster.start_process(".", "nodes", "add", f"d={address}")
    wait_until(lambda: len(cluster.run_command("nodes", "list")) == 4, "the admission")
    cluster.start_node("d")
    cluster.add_site("north")
    wait_until(lambda: "connected to the cluster" in cluster.read_output("north"), "the first poll")
    cluster.wait_for_health("north", "agent_version")
    for directory in ("north/credentials", "cluster/operator"):
        assert read_addresses(cluster, directory) == {cluster.addresses[name] for name in "abc"}
