"""A site trains for a round that no longer counts its late upload."""

import shutil

from deployment import SITE_CONFIG, SITES
from intermediaries import Relay

from tools.harness.cluster import wait_until


def test_round_ends_after_the_deferral_of_a_late_upload_in_its_quorum(deployment):
    def get_round_number():
        return (deployment.run_command("status")["round"] or {"round": 0})["round"]

    def refuse_uploads_of_round_2(path, body):
        if b'"round":2' in body and b'"quorum_size"' in body:
            north.refused_methods = south.refused_methods = {"PUT"}
        return body

    root = deployment.root
    (root / "archive").mkdir()
    deployment.start_cluster("--archive", f"file://{root / 'archive'}")
    wait_until(lambda: "has every confirmed change" in deployment.run_process("status").stdout, "the archive")
    for name in SITES:
        deployment.prepare_site(name)
        deployment.enrol_site(name).check_returncode()
    north, south, west = relays = [Relay(deployment, root / name / "credentials") for name in SITES]
    with north, south, west:
        north.alter_reply = south.alter_reply = refuse_uploads_of_round_2
        north.refused_methods = south.refused_methods = west.refused_methods = {"PUT"}
        for name, relay in zip(SITES, relays, strict=True):
            (root / name / "site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{relay.address}"]\n')
            deployment.start_agent(name)
        deployment.stop_process("c")
        deployment.start_run(3, "--straggler-cap", "3s")
        west.wait_for_request("PUT /v1/sites/west/uploads/1")
        north.refused_methods = south.refused_methods = set()
        wait_until(lambda: get_round_number() == 2, "round 2")
        deployment.stop_process("south")
        west.refused_methods = set()
        assert (
            wait_until(lambda: deployment.run_command("uploads", "--site", "west"), "an upload")[0]["receipt"]["round"]
            == 1
        )

        for name in "ab":
            deployment.stop_process(name)
        shutil.rmtree(root / "a/data/blobs/uploads")
        for name in "ac":
            deployment.start_node(name)
        north.alter_reply, north.refused_methods = lambda path, body: body, set()
        wait_until(lambda: get_round_number() != 2, "the end of round 2")
