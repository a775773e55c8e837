"""A node with more connections of sites than descriptors serves them in turns."""

import contextlib
import functools
import http.client
import json
import ssl

from deployment import Deployment

from tools.harness.cluster import wait_until
from tools.harness.https import create_tls_context, send_request

DESCRIPTOR_LIMIT = 600
# One site's key may have 64.
CONNECTIONS_PER_SITE = 60


def test_new_connection_ends_the_oldest_long_poll_of_a_site(cluster: Deployment) -> None:
    names = [f"site-{index}" for index in range(DESCRIPTOR_LIMIT // CONNECTIONS_PER_SITE)]
    for name in names:
        cluster.prepare_site(name)
        cluster.enrol_site(name).check_returncode()
    cluster.command_prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.restart_node("a")
    cluster.wait_for_nodes(3)
    address, directories = cluster.addresses["a"], [cluster.root / name / "credentials" for name in names]

    def fetch_view() -> bytes | None:
        reply = send_request(address, directories[0], "POST", "/v1/poll", {})
        return reply.body if reply.status == 200 else None

    body = json.dumps({"revision": json.loads(wait_until(fetch_view, "a view"))["revision"], "wait_ms": 30_000})
    with contextlib.ExitStack() as stack:

        def send_poll(context: ssl.SSLContext) -> http.client.HTTPSConnection | None:
            connection = stack.enter_context(contextlib.closing(http.client.HTTPSConnection(address, context=context)))
            # The node frees a descriptor in another task, and refuses a connection if that lags.
            with contextlib.suppress(OSError):
                connection.request("POST", "/v1/poll", body, {"Content-Type": "application/json"})
                return connection
            return None

        contexts = list(map(create_tls_context, directories)) * CONNECTIONS_PER_SITE
        connections = [wait_until(functools.partial(send_poll, context), "a connection") for context in contexts]
        cluster.wait_for_nodes(3)
        reply = connections[0].getresponse()
        assert (json.load(reply).get("code"), reply.getheader("Retry-After")) == ("busy", "2")
