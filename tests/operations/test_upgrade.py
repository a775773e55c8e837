"""This build continues from the directories that earlier releases wrote. See create_*_fixture.py."""

import datetime
import json
import shutil
import tarfile
import time
import tomllib
from pathlib import Path

import numpy as np
import onnxruntime
import pytest
from create_upgrade_fixture import RELEASED_SETTINGS, wait_for_release
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from deployment import SITES
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import find_free_address, wait_until

FIXTURE_DIRECTORY = Path(__file__).parent.parent / "fixtures"


def renew_certificates(root):
    """Changes only the validity periods, so that the archive never expires."""
    key = serialization.load_pem_private_key((root / "cluster/authority/ca-key.pem").read_bytes(), None)
    now = datetime.datetime.now(datetime.UTC)
    for path in [*root.rglob("ca.pem"), *root.rglob("certificate.pem")]:
        old = x509.load_pem_x509_certificate(path.read_bytes())
        validity = now - datetime.timedelta(days=1), now + datetime.timedelta(days=365)
        builder = x509.CertificateBuilder(
            old.issuer, old.subject, old.public_key(), old.serial_number, *validity, list(old.extensions)
        )
        path.write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))


def replace_addresses(root):
    addresses = {}
    for node in tomllib.loads((root / "a/coordinator.toml").read_text())["nodes"]:
        host, port = node["api_address"].split(":")[0], find_free_address().split(":")[1]
        address = addresses[node["name"]] = f"{host}:{port}"
        for path in root.rglob("*.toml"):
            text = path.read_text().replace(node["raft_address"], f"{host}:{int(port) + 1}")
            path.write_text(text.replace(node["api_address"], address))
    return addresses


def extract_deployment(path, root):
    with tarfile.open(path) as archive:
        archive.extractall(root, filter="data")
    renew_certificates(root)
    return replace_addresses(root)


def test_replicas_of_release_0_2_0_with_an_exclusion_start_together(deployment):
    deployment.addresses = extract_deployment(FIXTURE_DIRECTORY / "exclusion-0.2.0.tar.xz", deployment.root)
    expected_hashes = [version["hash"] for version in json.loads((deployment.root / "versions.json").read_text())]
    for name in "ab":
        deployment.start_node(name)
    deployment.wait_for_problem("a", "awaited_replica", "waiting for c")
    deployment.start_node("c")
    deployment.wait_for_nodes(3)
    deployment.run_command("audit")
    deployment.kill_process("a")
    assert [version["hash"] for version in deployment.run_command("versions", "list")] == expected_hashes


@pytest.fixture
def released_fleet(deployment, request):
    release = getattr(request, "param", "0.1.0")
    deployment.addresses = extract_deployment(FIXTURE_DIRECTORY / f"deployment-{release}.tar.xz", deployment.root)
    wait_until(
        lambda: not "02:58" <= time.strftime("%H:%M", time.gmtime()) <= "03:00", "the end of the scheduled minute"
    )
    return deployment


def compute_actions(path):
    observations = np.linspace(400, 600, 9, dtype=np.float32)[:, None]
    return onnxruntime.InferenceSession(path).run(["action"], {"observation": observations})[0]


def check_exported_state(fleet):
    expected = json.loads((fleet.root / "ledger.json").read_text())
    actual = json.loads(fleet.call_node("a", "/v1/ledger", "cluster/operator")[1])
    for name in ("versions", "rounds", "uploads", "releases"):
        for expected_record, record in zip(expected[name], actual[name][: len(expected[name])], strict=True):
            assert record.items() >= expected_record.items()
    status = fleet.run_command("policy", "show", machine="west")
    assert (status["is_held"], status["installed"]["version"]) == (True, 9)
    fleet.run_command("policy", "resume", machine="west")
    if "changes" in expected:
        assert actual["changes"][: len(expected["changes"])] == expected["changes"]
        return
    # The models of release 0.2.0 describe single plants, which only the sites that trained from them have seen.
    fleet.prepare_site("east")
    fleet.enrol_site("east").check_returncode()
    fleet.run_command("sites", "suspend", "east")
    assert fleet.call_node("a", "/v1/versions/5/model", "north/credentials")[0] == 200
    statuses = [fleet.call_node("a", f"/v1/versions/{version}/model", "east/credentials")[0] for version in (5, 9)]
    assert statuses == [403, 200]


@pytest.mark.parametrize("released_fleet", ["0.1.0", "0.2.0", "0.3.0"], indirect=True)
@pytest.mark.parametrize("source", ["data directory", "backup"])
def test_next_night_continues_the_chain_and_can_be_rolled_back(released_fleet, source):
    fleet = released_fleet
    if source == "backup":
        shutil.rmtree(fleet.root / "a/data")
        fleet.recover_cluster("backup", f"a={fleet.addresses['a']}", "--task", "a/task")
    fleet.start_node("a", "--sole-replica")
    for name in SITES:
        fleet.start_agent(name)
    fleet.wait_for_nodes(1)

    def is_upgraded():
        state = fleet.run_command("status")["state"]
        return state["version"]["ledger"] == 6 and state["restore"] is None

    wait_until(is_upgraded, "the upgrade")
    if source == "backup":
        assert fleet.run_command("status")["state"]["hold_reason"] == "restore"
        fleet.run_command("releases", "resume")
    else:
        assert fleet.run_command("runs", "show", 4)["run"]["detail"] == "the cluster was upgraded"
        assert [upload["reason"] for upload in fleet.run_command("uploads", "--round", 10)] == ["run_finished"]

    if (fleet.root / "ledger.json").exists():
        check_exported_state(fleet)

    fleet.settings = json.loads(fleet.run_command("schedule", "show")["schedule"]["spec"]["learner_settings"])
    assert fleet.settings["policy_widths"] == [16] and fleet.settings.items() <= RELEASED_SETTINGS.items()
    assert fleet.complete_run()["released_version"] == 12
    wait_for_release(fleet, 12)
    versions = fleet.run_command("versions", "list")
    assert versions[:10] == json.loads((fleet.root / "versions.json").read_text())
    assert [version["manifest"]["kind"] for version in versions[10:]] == 3 * ["merged"]
    fleet.run_command("audit")
    report = fleet.run_command("audit", "--config", "site.toml", machine="north")
    assert any("upload lists up to version 9" in warning for warning in report["warnings"])
    # The earlier lists hold each site's evidence.
    paths = [f"/v1/versions/{version}/{name}" for version in (9, 12) for name in ("uploads", "uploads.deflate")]
    assert [fleet.call_node("a", path, "north/credentials")[0] for path in paths] == [403, 403, 200, 200]
    assert any(upload["evidence"]["weight"] > 0 for upload in fleet.run_command("versions", "show", 9)["uploads"])
    assert "level" in tomllib.loads((fleet.root / "north/site.toml").read_text())["shared_columns"]
    assert not list(fleet.root.glob("*/*/hold*.json")) and (fleet.root / "north/data/state.json").exists()

    for version in [9, 5, 2] if (fleet.root / "version-2.onnx").exists() else [9, 5]:
        assert fleet.run_command("releases", "rollback")["release"]["version"] == version
        wait_for_release(fleet, version)
        fleet.run_command("versions", "export", version, "exported.onnx")
        expected = compute_actions(fleet.root / f"version-{version}.onnx")
        np.testing.assert_allclose(compute_actions(fleet.root / "exported.onnx"), expected, rtol=1e-5)
    # Release 0.1.0 released the untrained version 1, and its manifest does not say so.
    assert "no trained version" in fleet.run_process("releases", "rollback").stderr
    assert "untrained" in fleet.run_process("releases", "create", 1).stderr


@pytest.mark.parametrize("released_fleet", ["0.3.0"], indirect=True)
def test_first_rotation_introduces_the_root_which_the_sites_then_require(released_fleet):
    fleet = released_fleet
    fleet.start_node("a", "--sole-replica")
    fleet.wait_for_nodes(1)
    shutil.copytree(fleet.root / "cluster", fleet.root / "stolen")
    for agent_names in [["north"], SITES[1:]]:
        fleet.run_command("cluster", "rotate-authority")
        shutil.copytree(fleet.root / "cluster/nodes/a/credentials", fleet.root / "a/credentials", dirs_exist_ok=True)
        fleet.restart_node("a")
        fleet.wait_for_nodes(1)
        for name in agent_names:
            fleet.start_agent(name)
        expected = (fleet.root / "cluster/authority/ca.pem").read_text()
        paths = [fleet.root / name / "credentials/ca.pem" for name in ["north", *agent_names]]
        wait_until(lambda: all(path.read_text() == expected for path in paths), "the renewals")  # noqa: B023
    fleet.complete_run()
    assert [path.parent.name for path in fleet.root.rglob("root-key.pem")] == ["root"]

    # The earlier authority can sign another root, with any number of rotations.
    fleet.stop_process("a")
    for _ in range(3):
        fleet.run_command("cluster", "rotate-authority", "--directory", "stolen")
    fleet.start_node("stolen/nodes/a")
    wait_until(lambda: fleet.run_process("status", "--credentials", "stolen/operator").stdout, "the other node")
    assert "not a replica of this" in fleet.run_process("audit", "--config", "site.toml", machine="west").stderr


@pytest.mark.parametrize("released_fleet", ["0.2.0"], indirect=True)
def test_backup_of_another_cluster_is_not_restored_without_its_authority(released_fleet):
    node = f"x={find_free_address()}"
    released_fleet.run_command("cluster", "create", "--task", "task", "--directory", "other", node)
    if released_fleet.run_process("recover", "backup", node, "--directory", "other").returncode == 0:
        pytest.fail("another cluster's backup was restored")
    (released_fleet.root / "empty").mkdir()
    for _ in range(2):
        assert released_fleet.run_command("recover", "backup", node, "--directory", "empty")["latest_version"] == 9


def test_recovery_returns_the_decisions_that_release_0_3_0_has_signed(deployment):
    [address] = extract_deployment(FIXTURE_DIRECTORY / "lost-cluster-0.3.0.tar.xz", deployment.root).values()
    deployment.recover_cluster("backup", f"a={address}", "--wait", "1s")
    deployment.start_node("a", "--sole-replica")
    for name in ("north", "west"):
        deployment.start_agent(name)
    deployment.wait_for_nodes(1)
    wait_until(lambda: get_restore(deployment) is None, "the end of the recovery")
    assert deployment.run_command("versions", "list")[:5] == json.loads((deployment.root / "versions.json").read_text())
    assert (deployment.run_command("status")["release"], deployment.get_site("south")["status"]) == (None, "revoked")
    wait_until(lambda: not deployment.run_command("policy", "show", machine="west")["has_policy"], "the withdrawal")
    deployment.complete_run()
    deployment.run_command("audit")


def test_release_stays_withheld_if_only_a_site_without_a_decision_log_has_seen_its_withdrawal(cluster):
    """No signature covers the withdrawal, so the site could have invented it."""
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    cluster.run_command("releases", "withdraw")
    cluster.wait_for_health("north", "release", lambda release: release == 2)
    history_path = cluster.root / "north/data/history.jsonl"
    wait_until(lambda: '"is_withdrawal":true' in history_path.read_text(), "the withdrawal in the history of north")
    cluster.stop_process("north")
    (cluster.root / "north/data/decisions.bin").unlink()
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    cluster.run_command("releases", "resume")
    assert cluster.call_as_site("north", "POST", "/v1/poll", {}).parse_json()["is_release_withheld"]
