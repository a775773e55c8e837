"""A site that has installed a release which a recovery has lost installs the recovered cluster's releases."""

from test_recovery import REPLICAS, destroy_replicas, get_restore

from tools.harness.cluster import wait_until


def test_site_replaces_a_lost_release_with_one_that_has_a_lower_number(deployment):
    def wait_for_archive(text):
        wait_until(lambda: text in deployment.run_process("status").stdout, f"an archive that {text}")

    archive, unmounted = deployment.root / "archive", deployment.root / "unmounted"
    archive.mkdir()
    deployment.start_cluster("--archive", f"file://{archive}")
    for name in ("north", "south", "west"):
        deployment.add_site(name)
    deployment.complete_run(2)
    wait_for_archive("has every confirmed change")
    for name in ("south", "west"):
        deployment.stop_process(name)
    archive.rename(unmounted)
    wait_for_archive("is behind")
    for version in (1, 2, 1):
        deployment.run_command("releases", "create", version)
    deployment.wait_for_stored_release("north")
    deployment.stop_process("north")

    destroy_replicas(deployment, REPLICAS)
    unmounted.rename(archive)
    deployment.run_command("recover", f"file://{archive}", "--wait", "1s")
    for name in REPLICAS:
        deployment.install_epoch(name)
        deployment.start_node(name)
    deployment.wait_for_nodes(len(REPLICAS))
    for name in ("south", "west"):
        deployment.start_agent(name)
    wait_until(lambda: get_restore(deployment) is None, "the end of the recovery")
    deployment.run_command("releases", "resume")
    deployment.complete_run(1)
    deployment.start_agent("north")
    wait_until(lambda: deployment.get_site("north")["health"], "a heartbeat of north")
    expected = deployment.complete_run(1)["released_version"]

    def get_installed_version():
        return deployment.run_command("policy", "show", machine="north")["installed"]["version"]

    wait_until(lambda: get_installed_version() == expected, "the release at north")
