"""`data_directory` passes to another account, and back."""

import os
import shutil
import subprocess

import pytest
from test_agent_recovery import install_next_version
from test_lease_faults import SERVICE_USER_ID
from test_site_lease import replay_advice

from tools.harness.cluster import wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_agent_ends_the_lease_of_an_earlier_owner_that_it_cannot_remove(cluster):
    directory, output_path = cluster.root / "north", cluster.root / "service.log"
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.stop_process("north")
    assert replay_advice(cluster) is None
    service_lease_directory = str(cluster.get_lease_directory("north")).removesuffix("0") + str(SERVICE_USER_ID)

    subprocess.run(["chown", "-R", str(SERVICE_USER_ID), directory], check=True)
    # The capability lets the account reach the test's directory and the binary. It permits no write.
    options = f"--reuid={SERVICE_USER_ID}", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"
    command = ["setpriv", *options, cluster.binary, "site", "--config", "site.toml"]
    with output_path.open("w") as output, subprocess.Popen(command, cwd=directory, stderr=output) as agent:
        try:
            wait_until(lambda: replay_advice(cluster) is None, "the new owner's lease")
        finally:
            agent.kill()
            agent.wait()
            shutil.rmtree(service_lease_directory, ignore_errors=True)

    subprocess.run(["chown", "-R", "0", directory], check=True)
    assert "has no lease" in (replay_advice(cluster) or "")
    cluster.start_agent("north")
    wait_until(lambda: replay_advice(cluster) is None, "the first owner's new lease")
