"""`recover`, `recover --abandon` and a rotation beside a cluster that is silent, or returns."""

import shutil
import signal

import pytest
from blake3 import blake3
from test_archive import create_directory_url, get_error, wait_for_archive
from test_epochs import stop_replicas
from test_recovery import REPLICAS, create_backup

from tools.harness.cluster import find_free_address, wait_until
from tools.harness.proxy import SiteProxy

KEY_PATHS = ["authority/ca-key.pem", "operator/key.pem", "monitor/key.pem", "nodes/a/credentials/key.pem"]


def abandon_recovery(cluster):
    wait_until(lambda: cluster.run_process("recover", "--abandon").returncode == 0, "the abandonment")


def copy_credentials(cluster, name):
    source = cluster.root / "cluster/nodes" / name / "credentials"
    shutil.copytree(source, cluster.root / name / "credentials", dirs_exist_ok=True)


def write_recovery(cluster):
    create_backup(cluster)
    stop_replicas(cluster)
    cluster.run_command("recover", "backup")


def start_replicas(cluster, names=REPLICAS):
    for name in names:
        cluster.start_node(name)


def test_recovery_refuses_a_working_cluster_whose_preferred_replicas_hang(deployment):
    deployment.start_cluster(names="abcde")
    create_backup(deployment)
    addresses = deployment.addresses
    names = sorted("abcde", key=lambda name: blake3(f"cluster-directory@{addresses[name]}".encode()).digest())
    for name in names[:2]:
        deployment.processes[name].send_signal(signal.SIGSTOP)
    deployment.wait_for_replica(names[2])
    assert "the cluster is working" in get_error(deployment, "recover", "backup")


@pytest.mark.parametrize(("arguments", "exit_code"), [(("recover", "backup"), 1), (("cluster", "rotate-authority"), 0)])
def test_commands_of_the_cluster_directory_use_the_proxy(cluster, arguments, exit_code):
    create_backup(cluster)
    with SiteProxy({address: address for address in cluster.addresses.values()}, "operator:password") as proxy:
        result = cluster.run_process(*arguments, "--proxy", f"http://operator:password@{proxy.address}")
        assert (result.returncode, proxy.uploaded_byte_count > 0) == (exit_code, True), result.stderr


def test_abandonment_removes_the_seal_of_the_archive(deployment):
    url = create_directory_url(deployment)
    deployment.start_cluster("--archive", url)
    wait_for_archive(deployment, True)
    stop_replicas(deployment)
    deployment.run_command("recover", url)
    start_replicas(deployment)
    abandon_recovery(deployment)
    deployment.run_command("releases", "hold")
    wait_for_archive(deployment, True)


def test_rotation_of_a_stopped_cluster_does_not_continue_an_abandoned_epoch(cluster):
    write_recovery(cluster)
    start_replicas(cluster)
    abandon_recovery(cluster)
    stop_replicas(cluster)

    record_path = cluster.root / "cluster/root/abandoned-epochs.txt"
    record_path.rename(cluster.root / "record")
    assert "it has signed epoch 1" in get_error(cluster, "cluster", "rotate-authority")
    (cluster.root / "record").rename(record_path)
    cluster.run_command("cluster", "rotate-authority")
    for name in REPLICAS:
        copy_credentials(cluster, name)
    start_replicas(cluster)
    cluster.wait_for_nodes(3)
    assert cluster.run_command("status")["state"]["epoch"] == 0
    stop_replicas(cluster)
    assert cluster.run_command("recover", "backup")["epoch"] == 2


def test_replica_that_began_an_abandoned_recovery_rejoins(cluster):
    write_recovery(cluster)
    cluster.install_epoch("a")
    cluster.start_node("a")
    wait_until(lambda: not (cluster.root / "a/data/consensus.epoch-1").exists(), "the start of a")
    cluster.stop_process("a")
    start_replicas(cluster, "bc")
    abandon_recovery(cluster)
    copy_credentials(cluster, "a")
    cluster.start_node("a")
    cluster.wait_for_nodes(3)


def test_interrupted_abandonment_can_be_repeated(cluster):
    path, saved_path = cluster.root / "cluster", cluster.root / "saved"
    expected = {name: (path / name).read_bytes() for name in KEY_PATHS}
    write_recovery(cluster)
    shutil.copytree(path, saved_path)
    start_replicas(cluster)
    abandon_recovery(cluster)

    for directory in ("authority", "operator", "monitor", "nodes"):
        shutil.rmtree(path)
        shutil.copytree(saved_path, path)
        # The copy fails at a link to itself.
        (path / "before-epoch-1" / directory / "loop").symlink_to("loop")
        assert "loop" in get_error(cluster, "recover", "--abandon")
        cluster.run_command("runs", "list")
        (path / "abandonment" / directory / "loop").unlink()
        cluster.run_command("recover", "--abandon")
        assert {name: (path / name).read_bytes() for name in KEY_PATHS} == expected


@pytest.mark.parametrize("is_running", [False, True])
def test_rotation_gives_a_revoked_node_no_key(cluster, is_running):
    path = cluster.root / "cluster/nodes/c/credentials/ca-key.pem"
    earlier_key = path.read_text()
    cluster.run_command("keys", "revoke", "node", "c")
    if not is_running:
        stop_replicas(cluster)
    assert "cluster/nodes/c/credentials" not in cluster.run_command("cluster", "rotate-authority")["directories"]
    assert path.read_text() == earlier_key


def test_recovery_to_new_addresses_refuses_the_working_replicas_of_its_source(cluster):
    create_backup(cluster)
    shutil.copytree(cluster.root / "cluster/root", cluster.root / "spare/root")
    arguments = ("recover", "backup", f"x={find_free_address()}", "--directory", "spare")
    assert "the cluster is working" in get_error(cluster, *arguments)
