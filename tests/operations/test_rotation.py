"""An interrupted `cluster` command leaves a cluster directory that the next one can use."""

import resource
import shutil
import subprocess

import pytest

HOLDERS = ["operator", "monitor", *(f"nodes/{name}/credentials" for name in "abc")]


@pytest.fixture
def cluster_directory(deployment):
    replicas = [f"{name}=127.0.0.1:{7400 + 2 * index}" for index, name in enumerate("abc")]
    deployment.run_command("cluster", "create", "--task", "task", *replicas)
    return deployment.root / "cluster"


def read_files(directory):
    return {path: path.read_bytes() for holder in ["authority", *HOLDERS] for path in (directory / holder).glob("*.*")}


def check_rotated(directory, earlier_files):
    assert {path.name for path in directory.iterdir()} == {"root", "authority", "operator", "monitor", "nodes"}
    for holder in HOLDERS:
        assert (directory / holder / "ca.pem").read_text() == (directory / "authority/ca.pem").read_text()
    files = read_files(directory)
    assert all(files[path] != contents for path, contents in earlier_files.items() if path.suffix == ".pem")


def test_a_rotation_that_cannot_write_its_certificates_changes_nothing(deployment, binary, cluster_directory):
    files = read_files(cluster_directory)
    # A key is smaller than this limit, and a certificate is larger.
    result = subprocess.run(
        [binary, "cluster", "rotate-authority", "--directory", cluster_directory],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (400, 400)),
        cwd=deployment.root,
        capture_output=True,
    )
    assert result.returncode != 0 and read_files(cluster_directory) == files
    deployment.run_command("cluster", "rotate-authority")
    check_rotated(cluster_directory, files)


def test_the_next_command_completes_a_partly_installed_rotation(deployment, cluster_directory):
    files = read_files(cluster_directory)
    blocked_path = cluster_directory / "nodes/b/credentials/ca-history.pem"
    blocked_path.unlink()
    blocked_path.mkdir()
    assert "repeat the command" in deployment.run_process("cluster", "rotate-authority").stderr
    blocked_path.rmdir()
    deployment.run_command("cluster", "issue", "second", "--credentials", "second")
    check_rotated(cluster_directory, files)
    assert (deployment.root / "second/ca.pem").read_text() == (cluster_directory / "authority/ca.pem").read_text()


@pytest.mark.parametrize("command", [["rotate-authority"], ["issue", "operator", "--credentials", "cluster/operator"]])
def test_an_operators_key_without_its_certificate_is_repaired(deployment, cluster_directory, command):
    (cluster_directory / "operator/key.pem").write_text((cluster_directory / "monitor/key.pem").read_text())
    deployment.run_command("cluster", *command)


def test_a_refused_issue_keeps_the_earlier_holders_key(deployment, cluster_directory):
    files = read_files(cluster_directory)
    arguments = ["second", "--credentials", "cluster/operator", "--certificate-lifetime", "20000d"]
    assert "above 30 years" in deployment.run_process("cluster", "issue", *arguments).stderr
    assert read_files(cluster_directory) == files


def test_a_directory_from_before_a_rotation_is_refused_until_it_has_the_current_authority(cluster):
    outdated_directory = shutil.copytree(cluster.root / "cluster", cluster.root / "outdated")
    cluster.run_command("cluster", "rotate-authority")
    for name in "abc":
        cluster.stop_process(name)
        source = cluster.root / "cluster/nodes" / name / "credentials"
        shutil.copytree(source, cluster.root / name / "credentials", dirs_exist_ok=True)
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    files, command = read_files(outdated_directory), ["cluster", "rotate-authority", "--directory", "outdated"]
    assert "from before a rotation" in cluster.run_process(*command).stderr
    assert read_files(outdated_directory) == files

    for path in (cluster.root / "a/credentials").glob("ca*.pem"):
        shutil.copy(path, outdated_directory / "authority")
    cluster.run_command(*command)
    check_rotated(outdated_directory, files)
