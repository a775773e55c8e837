"""A node sheds connections before they use the descriptors that its files need."""

import contextlib
import http.client
import os
import socket

import pytest

from tools.harness.cluster import wait_until
from tools.harness.https import create_tls_context

DESCRIPTOR_LIMIT = 600


def count_descriptors(cluster):
    return len(os.listdir(f"/proc/{cluster.processes['a'].pid}/fd"))


def test_connections_leave_descriptors_for_files(cluster):
    cluster.command_prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.restart_node("a")
    cluster.wait_for_nodes(3)
    host, port = cluster.addresses["a"].split(":")
    with contextlib.ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection((host, int(port))))
        wait_until(lambda: "raise the limit on open files" in cluster.read_output("a"), "a refused connection")
        assert count_descriptors(cluster) < DESCRIPTOR_LIMIT
    cluster.wait_for_nodes(3)


def test_idle_connections_make_room_for_a_new_client(cluster):
    cluster.command_prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.restart_node("a")
    cluster.wait_for_nodes(3)
    # One key's excess connections are closed.
    names = [f"operator-{index}" for index in range(DESCRIPTOR_LIMIT // 8)]
    for name in names:
        cluster.run_process("cluster", "issue", name, "--credentials", name).check_returncode()
    contexts, accepted_count = [create_tls_context(cluster.root / name) for name in names], 0
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
        for context in contexts * 8:
            # The node closes a connection in another task, which can lag. It refuses new ones at 95% of its limit.
            wait_until(lambda: count_descriptors(cluster) < 0.94 * DESCRIPTOR_LIMIT, "the close of idle connections")
            connection = http.client.HTTPSConnection(cluster.addresses["a"], context=context)
            stack.enter_context(contextlib.closing(connection)).connect()
            accepted_count += 1
    if accepted_count < DESCRIPTOR_LIMIT // 2:
        pytest.fail(f"only {accepted_count} connections were accepted, so the limit was not the cause")
    assert accepted_count == DESCRIPTOR_LIMIT
