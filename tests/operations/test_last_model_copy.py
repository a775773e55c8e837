"""`nodes remove` distinguishes an unreachable copy of a model from a lost one."""

import pytest

from tools.harness.cluster import find_free_address, wait_until


@pytest.mark.parametrize("last_copy", ["intact", "corrupt", "destroyed"])
def test_removal_of_a_silent_replica_that_may_hold_the_last_copy_is_refused(cluster, last_copy):
    cluster.add_site("north")
    cluster.complete_run()
    cluster.stop_process("north")
    manifest = cluster.run_command("versions", "list")[-2]["manifest"]

    def find_model(name):
        return next((cluster.root / name / "data").rglob(manifest["model_hash"]), None)

    wait_until(lambda: all(map(find_model, "abc")), "a copy on each replica")
    cluster.stop_process("a")
    for name in "abc" if last_copy == "corrupt" else "bc":
        find_model(name).write_bytes(b"corrupt")
    result = cluster.run_process("nodes", "remove", "a")
    assert result.returncode == 1 and "a may hold the last copy" in result.stderr

    if last_copy != "destroyed":
        cluster.start_node("a")
        cluster.wait_for_nodes(3)
    options = ["--force"] if last_copy == "destroyed" else []
    assert len(cluster.run_command("nodes", "remove", "a", *options)) == 2
    if last_copy == "intact":
        assert find_model("b").read_bytes() == find_model("c").read_bytes() != b"corrupt"


def test_node_that_never_joined_holds_no_copy(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    cluster.stop_process("north")
    manifest = cluster.run_command("versions", "list")[-2]["manifest"]
    paths = [cluster.root / name / "data/blobs/versions" / manifest["model_hash"] for name in "abc"]
    wait_until(lambda: all(path.exists() for path in paths), "a copy on each replica")
    cluster.start_process(".", "nodes", "add", f"d={find_free_address()}")
    wait_until(lambda: len(cluster.run_command("status")["nodes"]) == 4, "the admission of d")
    cluster.kill_process(".")
    for path in paths:
        path.write_bytes(b"corrupt")

    cluster.run_command("nodes", "remove", "d")
