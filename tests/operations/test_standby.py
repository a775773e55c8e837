"""Standbys and zones."""

import shutil

from deployment import SITES, Deployment

from tools.harness.cluster import find_free_address, wait_until


def start_zoned_cluster(deployment: Deployment, replica_zones: dict[str, str], standby_zones: dict[str, str]) -> None:
    deployment.addresses = {name: find_free_address() for name in replica_zones | standby_zones}
    nodes = {
        name: f"{name}={deployment.addresses[name]}@{zone}" for name, zone in (replica_zones | standby_zones).items()
    }
    deployment.run_command("cluster", "create", "--task", "task", *map(nodes.get, replica_zones))

    def start_node(name: str, *options: str) -> None:
        deployment.copy_node_directory(name)
        path = deployment.root / name / "coordinator.toml"
        path.write_text(f"replacement_delay_seconds = 3\n{path.read_text()}")
        deployment.start_node(name, *options)

    for name in replica_zones:
        start_node(name, "--bootstrap")
    deployment.wait_for_nodes(len(replica_zones))
    for name in standby_zones:
        deployment.run_command("cluster", "create-node", nodes[name])
        start_node(name)
        deployment.run_command("nodes", "add", nodes[name], "--standby")
    for name in SITES:
        deployment.add_site(name)


def wait_for_roles(deployment: Deployment, voters: str, standbys: str) -> None:
    expected = sorted([(name, "voter") for name in voters] + [(name, "standby") for name in standbys])

    def has_roles() -> bool:
        return [(node["name"], node["role"]) for node in deployment.run_command("status")["nodes"]] == expected

    wait_until(has_roles, f"the voters {voters} and the standbys {standbys}")


def test_standby_replaces_the_replica_of_a_lost_zone_until_that_zone_returns(deployment: Deployment) -> None:
    start_zoned_cluster(deployment, {"a": "east", "b": "middle", "c": "coast"}, {"d": "east"})
    wait_for_roles(deployment, "abc", "d")
    deployment.start_run(10_000)
    deployment.wait_for_rounds(2)
    deployment.lose_power("c")
    wait_for_roles(deployment, "abd", "c")
    # The cluster tolerates a fault again. Without the replacement, b could not commit alone.
    deployment.lose_power("a")
    deployment.wait_for_rounds(2)

    shutil.rmtree(deployment.root / "c/data")
    deployment.start_node("c")
    wait_for_roles(deployment, "bcd", "a")
    deployment.start_node("a")
    deployment.wait_for_rounds(2)
    [run] = deployment.run_command("runs", "list")
    assert (run["status"], run["refused_count"]) == ("running", 0)
    assert deployment.run_command("audit")["warnings"] == []


def test_replicas_are_spread_over_the_zones(deployment: Deployment) -> None:
    start_zoned_cluster(deployment, {"a": "east", "b": "east", "c": "middle"}, {"d": "coast"})

    def list_voter_zones() -> list[str]:
        nodes = [node for node in deployment.run_command("nodes", "list") if node["member"] and node["health"]]
        return sorted(node["health"]["zone"] for node in nodes if node["member"]["role"] == "voter")

    wait_until(lambda: list_voter_zones() == ["coast", "east", "middle"], "a voter in each zone")
    deployment.start_run(10_000)
    deployment.wait_for_rounds(2)
    for name in "ab":
        deployment.lose_power(name)
    deployment.wait_for_rounds(3)
    assert deployment.run_command("runs", "list")[0]["refused_count"] == 0
    # An audit is complete only if every replica answers.
    for name in "ab":
        deployment.start_node(name)
    deployment.wait_for_nodes(3)
    deployment.run_command("audit")
