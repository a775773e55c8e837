"""One replica's wrong clock is named, and changes nothing."""

import time

import pytest
from deployment import SITES

from tools.fault_test.processes import FAKETIME_LIBRARY
from tools.harness.cluster import wait_until

pytestmark = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="needs libfaketime")


def set_clock_offset(deployment, name, offset):
    """Takes effect in the node's next process, and from then on also in the running one."""
    path = deployment.root / f"{name}.clock"
    path.with_suffix(".new").write_text(offset)
    path.with_suffix(".new").replace(path)
    deployment.environments[name] = {
        "LD_PRELOAD": str(FAKETIME_LIBRARY),
        "FAKETIME_TIMESTAMP_FILE": str(path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def wait_for_status_text(deployment, text):
    wait_until(lambda: text in deployment.run_process("status").stdout, text)


def test_steps_of_the_leaders_clock_neither_end_the_run_nor_refuse_a_round(deployment):
    for name in "abc":
        set_clock_offset(deployment, name, "+0")
    deployment.start_cluster()
    for name in SITES:
        deployment.add_site(name)
    deployment.start_run(10_000, "--finish-within", "30m")
    leader = deployment.run_command("status")["leader"]
    certificate = (deployment.root / leader / "credentials/certificate.pem").read_text()
    for offset, expected in [("+1h", "1h ahead of"), ("+366d", "8784h ahead of"), ("-366d", "8784h behind")]:
        set_clock_offset(deployment, leader, offset)
        wait_for_status_text(deployment, f"the clock of {leader} is {expected} the other replicas")
        deployment.wait_for_rounds(2)
        status = deployment.run_command("status")
        assert (status["run"]["status"], status["run"]["refused_count"]) == ("running", 0)
        assert abs(status["round"]["opened_at_ms"] / 1000 - time.time()) < 600
    assert (deployment.root / leader / "credentials/certificate.pem").read_text() == certificate


@pytest.mark.parametrize("offset", ["+200d", "+366d", "-366d"])
def test_start_with_a_wrong_clock_leaves_the_certificate_usable(cluster, offset):
    certificate = (cluster.root / "a/credentials/certificate.pem").read_text()
    set_clock_offset(cluster, "a", offset)
    cluster.restart_node("a")
    wait_for_status_text(cluster, "clock")
    assert [line[0] for line in cluster.run_process("status").stdout.splitlines() if "clock" in line] == ["a"]
    set_clock_offset(cluster, "a", "+0")
    cluster.wait_for_nodes(3)
    assert (cluster.root / "a/credentials/certificate.pem").read_text() == certificate
