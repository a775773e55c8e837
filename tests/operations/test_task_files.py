"""Every replica keeps each task's files, and the audit verifies them."""

from test_recovery import REPLICAS

from tools.harness.cluster import wait_until


def wait_for_copies(cluster, bundle):
    def find_copies():
        paths = [next((cluster.root / name / "data").rglob(bundle), None) for name in REPLICAS]
        return all(paths) and paths

    return wait_until(find_copies, "a copy on each replica")


def propose_revision(cluster):
    with (cluster.root / "task/task.toml").open("a") as file:
        file.write("# A further revision.\n")
    return cluster.run_command("tasks", "propose", "task")["proposed"][0]["bundle"]


def test_missing_copy_of_a_bundle_is_replaced(cluster):
    bundle = propose_revision(cluster)
    for path in wait_for_copies(cluster, bundle):
        expected = path.read_bytes()
        path.unlink()
        wait_for_copies(cluster, bundle)
        assert path.read_bytes() == expected


def test_audit_fails_without_the_files_of_a_task(cluster):
    paths = wait_for_copies(cluster, propose_revision(cluster))
    for name in REPLICAS:
        cluster.stop_process(name)
    for path in paths:
        path.unlink()
    for name in REPLICAS:
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    result = cluster.run_process("audit")
    assert result.returncode == 1 and 'of task "tank" is missing' in result.stdout
