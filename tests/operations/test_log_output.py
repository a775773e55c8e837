"""A process whose log output blocks keeps working."""

import fcntl
import os
import subprocess

from tools.harness.cluster import wait_until


def test_agent_works_while_nobody_reads_its_log(cluster):
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    command = [cluster.binary, "site", "--config", "site.toml"]
    cluster.processes["north"] = subprocess.Popen(command, cwd=cluster.root / "north", stderr=writer)
    os.close(writer)
    with open(reader, "rb") as log:
        wait_until(lambda: cluster.get_site("north")["health"], "the agent's heartbeat")
        cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
        assert b"starting" in log.readline()
