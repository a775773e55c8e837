"""Root may run the `policy` commands at a site whose services have their own account."""

import os

import pytest

from tools.harness.cluster import wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_approval_as_root_leaves_the_policy_to_the_directorys_owner(cluster):
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.run_command("policy", "hold", machine="north")
    version = cluster.complete_run()["released_version"]
    path = cluster.root / "north/data/latest/release.json"
    wait_until(lambda: f'"version": {version}' in path.read_text(), "the waiting release")
    directory = cluster.root / "north/data/released"
    os.chown(directory, 1234, 1234)
    cluster.run_command("policy", "approve", machine="north")
    assert {(directory / name).stat().st_uid for name in ("policy.onnx", "release.json")} == {1234}
