"""The audit and the agent against a replica whose replies are tampered with."""

import json
import shutil
import signal
import zlib

from blake3 import blake3
from deployment import SITE_CONFIG
from intermediaries import Relay

from tools.harness.cluster import wait_until
from tools.harness.https import TIMEOUT_SECONDS


def alter_manifest(version, rewrites_chain=False):
    """Raises the score of `version`. With `rewrites_chain`, the later manifests name the new hashes."""

    def alter_reply(path, body):
        if path == "/v1/poll" and "latest_manifest" in (view := json.loads(body)) and not rewrites_chain:
            return json.dumps(view | {"latest_manifest": alter_texts([view["latest_manifest"]])[0]}).encode()
        if path.startswith("/v1/manifests"):
            return json.dumps({"manifests": alter_texts(json.loads(body)["manifests"])}).encode()
        return body

    def alter_texts(texts):
        for index, manifest in enumerate(map(json.loads, texts)):
            if manifest["version"] == version:
                texts[index] = json.dumps(manifest | {"score": 2.0})
            elif manifest["version"] > version and rewrites_chain:
                texts[index] = json.dumps(manifest | {"parent_hash": blake3(texts[index - 1].encode()).hexdigest()})
        return texts

    return alter_reply


def alter_route(route, old, new):
    return lambda path, body: body.replace(old, new, 1) if path.split("?")[0] == route else body


def alter_upload_list(path, body):
    if path != "/v1/versions/2/uploads.deflate":
        return body
    return zlib.compress(zlib.decompress(body, wbits=-15).replace(b"north", b"south", 1), wbits=-15)


def check_detection(cluster, relay, arguments, cases, machine="."):
    assert cluster.run_command("audit", *arguments, machine=machine)["version_count"] == 5
    for relay.alter_reply, expected in cases:
        result = cluster.run_process("audit", *arguments, machine=machine)
        assert result.returncode == 1 and expected in result.stdout, result.stdout + result.stderr


def test_operator_audit_detects_tampering(cluster):
    cluster.add_site("north")
    cluster.complete_run(4)
    credentials = shutil.copytree(cluster.root / "cluster/operator", cluster.root / "auditor")
    with Relay(cluster, credentials) as relay:
        (credentials / "replicas.toml").write_text(f'format_version = 1\naddresses = ["{relay.address}"]\n')
        cases = [
            (alter_manifest(2), "the manifest of version 3 names another parent"),
            (alter_manifest(4), "version 4 was announced with another hash"),
            (alter_manifest(2, rewrites_chain=True), "disagree on version 2"),
            (alter_upload_list, "does not match upload_list_hash"),
            (alter_route("/v1/versions/2/uploads.deflate", b"", b"\x07"), "upload list of version 2 is invalid"),
            (alter_route("/v1/rounds/2/uploads", b"north", b"south"), "version 2 differs from the uploads recorded"),
            (alter_route("/v1/versions/2/model", b"", b"x"), "the model of version 2 has a wrong hash"),
        ]
        check_detection(cluster, relay, ["--credentials", "auditor"], cases)


def test_outage_during_the_model_downloads_is_no_violation(cluster):
    def drop_model(path, body):
        if "/model" in path:
            raise ConnectionResetError
        return body

    cluster.add_site("north")
    cluster.complete_run(1)
    credentials = shutil.copytree(cluster.root / "cluster/operator", cluster.root / "auditor")
    with Relay(cluster, credentials) as relay:
        (credentials / "replicas.toml").write_text(f'format_version = 1\naddresses = ["{relay.address}"]\n')
        relay.alter_reply = drop_model
        result = cluster.run_process("audit", "--credentials", "auditor")
    assert result.returncode == 1 and "no replica answered" in result.stderr, result.stdout + result.stderr
    assert "the model of version" not in result.stdout


def test_audit_waits_for_a_replica_that_stalls_briefly(cluster):
    follower = cluster.processes[min(set("abc") - {cluster.wait_for_leader()})]
    follower.send_signal(signal.SIGSTOP)
    cluster.environments["."] = {"RUST_LOG": "pessimist_protocol=debug"}
    cluster.start_process(".", "audit")
    audit = cluster.processes["."]
    # The first failure can be that of the status request, which goes on to another replica.
    wait_until(lambda: audit.poll() or cluster.read_output(".").count("request failed") > 1, "two failed attempts")
    follower.send_signal(signal.SIGCONT)
    assert audit.wait(TIMEOUT_SECONDS) == 0, cluster.read_output(".")


def test_site_audit_detects_a_rewritten_chain_and_a_changed_receipt(cluster):
    cluster.add_site("north")
    cluster.complete_run(4)
    history = cluster.root / "north/data/history.jsonl"
    wait_until(lambda: '{"release":' in history.read_text(), "the site's history")
    cluster.stop_process("north")
    with Relay(cluster, cluster.root / "north/credentials") as relay:
        (cluster.root / "north/site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{relay.address}"]\n')
        cases = [
            (alter_manifest(2, rewrites_chain=True), "version 2 has changed since this site saw it"),
            (alter_route("/v1/sites/north/uploads", b'"merged"', b'"rejected"'), "outcome of round 4 has changed"),
        ]
        check_detection(cluster, relay, ["--config", "site.toml"], cases, machine="north")


def test_agent_does_not_train_on_a_tampered_version(cluster):
    with Relay(cluster, cluster.root / "north/credentials") as relay:
        cluster.add_site("north")
        cluster.stop_process("north")
        (cluster.root / "north/site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{relay.address}"]\n')
        relay.alter_reply = alter_manifest(2)
        cluster.start_agent("north")
        cluster.start_run(4)
        assert "version 2 does not have the announced hash" in cluster.wait_for_health("north", "problem")
        assert [upload["receipt"]["base_version"] for upload in cluster.run_command("uploads", "--site", "north")] == [
            1,
            0,
        ]

        relay.alter_reply = lambda path, body: body
        assert cluster.run_command("runs", "wait", 1)["run"]["published_count"] == 4
