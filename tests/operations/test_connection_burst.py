"""More sites than descriptors connect at once, faster than the node closes older connections."""

import contextlib
import http.client
import ssl
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment

from tools.harness.cluster import wait_until
from tools.harness.https import TIMEOUT_SECONDS, create_tls_context

DESCRIPTOR_LIMIT = 300
SITE_COUNT, CONNECTIONS_PER_SITE = 10, 60


def test_burst_of_connections_is_served_and_leaves_descriptors_for_files(cluster: Deployment) -> None:
    names = [f"site-{index}" for index in range(SITE_COUNT)]
    for name in names:
        cluster.prepare_site(name)
        cluster.enrol_site(name).check_returncode()
    cluster.command_prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.restart_node("a")
    cluster.wait_for_nodes(3)

    def open_connection(context: ssl.SSLContext) -> http.client.HTTPSConnection | None:
        connection = http.client.HTTPSConnection(cluster.addresses["a"], context=context, timeout=TIMEOUT_SECONDS)
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", "/v1/ready")
            if connection.getresponse().status == 204:
                return connection
        connection.close()
        return None

    contexts = [create_tls_context(cluster.root / name / "credentials") for name in names] * CONNECTIONS_PER_SITE
    with ThreadPoolExecutor(DESCRIPTOR_LIMIT) as executor, contextlib.ExitStack() as stack:
        for connection in executor.map(
            lambda context: wait_until(lambda: open_connection(context), "a reply"), contexts
        ):
            stack.callback(connection.close)
        cluster.wait_for_nodes(3)
        assert "Too many open files" not in cluster.read_output("a")
