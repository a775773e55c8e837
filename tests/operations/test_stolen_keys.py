"""What a copy of a replica's keys can still do after they are replaced."""

import json
import shutil

import pytest
from test_keys import rotate_authority

from tools.harness.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an offline site cannot know of a rotation")
def test_site_that_missed_a_rotation_refuses_a_node_of_the_replaced_authority(fleet):
    fleet.wait_for_policy("west", fleet.complete_run()["released_version"])
    shutil.copytree(fleet.root / "cluster", fleet.root / "replaced")
    fleet.stop_process("west")
    rotate_authority(fleet)
    for name in "abc":
        fleet.stop_process(name)
    fleet.start_node("replaced/nodes/a")
    wait_until(lambda: fleet.run_process("status", "--credentials", "replaced/operator").stdout, "the replaced node")
    stderr = fleet.run_process("audit", "--config", "site.toml", machine="west").stderr
    if "not a replica of this" not in stderr:
        pytest.fail(f"west does not refuse the node of the replaced authority: {stderr}")


def test_revocation_and_rotation_each_add_a_signing_key(fleet):
    def count_signatures():
        fleet.complete_run()
        version = max(entry["manifest"]["version"] for entry in fleet.run_command("versions", "list"))
        page = json.loads(fleet.call_node("a", f"/v1/manifests?from={version}", "cluster/operator")[1])
        # The member holds 64 hexadecimal digits for each key.
        return len(json.loads(page["manifests"][0])["signature"]) / 64

    initial_count = count_signatures()
    assert count_signatures() == initial_count == 1
    rotate_authority(fleet)
    assert count_signatures() == initial_count + 1
    fleet.run_command("keys", "revoke", "node", "c")
    wait_until(lambda: sum(bool(node["member"]) for node in fleet.run_command("nodes", "list")) == 2, "the removal")
    assert count_signatures() == initial_count + 2
