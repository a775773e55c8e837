"""A node sheds connections before they use the descriptors that its files need."""

import contextlib
import os
import socket

from tools.harness.cluster import wait_until

DESCRIPTOR_LIMIT = 600


def test_connections_leave_descriptors_for_files(cluster):
    cluster.command_prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.restart_node("a")
    cluster.wait_for_nodes(3)
    host, port = cluster.addresses["a"].split(":")
    with contextlib.ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection((host, int(port))))
        wait_until(lambda: "raise the limit on open files" in cluster.read_output("a"), "a refused connection")
        assert len(os.listdir(f"/proc/{cluster.processes['a'].pid}/fd")) < DESCRIPTOR_LIMIT
    cluster.wait_for_nodes(3)
