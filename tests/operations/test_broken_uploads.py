"""An upload completes over a link that breaks every connection before a whole file has passed."""

import collections

import pytest

from tools.harness.cluster import wait_until
from tools.harness.https import send_request
from tools.harness.proxy import SiteProxy

LOGIN = "plant:correct"
MAX_CONNECTION_BYTES = 40_000


class BreakingProxy(SiteProxy):
    """Closes each connection after `MAX_CONNECTION_BYTES` from the site."""

    chunk_bytes = 1200

    def __init__(self, routes):
        super().__init__(routes, LOGIN, bytes_per_second=125_000)
        self.sent_byte_counts = collections.Counter()

    async def admit_chunk(self, connection, direction, data):
        self.sent_byte_counts[connection] += len(data) * (direction == "request")
        if self.sent_byte_counts[connection] > MAX_CONNECTION_BYTES:
            for writer in connection.writers:
                writer.close()
        return await super().admit_chunk(connection, direction, data)


# From 1,000 active sites, an agent multiplexes its requests.
@pytest.mark.parametrize("idle_site_count", [998, 1000])
def test_upload_resumes_after_broken_connections(cluster, idle_site_count):
    cluster.settings["critic_widths"] = [180, 180]
    body = {"sites": [f"idle-{index}" for index in range(idle_site_count)]}
    assert (
        send_request(cluster.addresses["a"], cluster.root / "cluster/operator", "POST", "/v1/sites", body).status == 204
    )
    with BreakingProxy({address: address for address in cluster.addresses.values()}) as proxy:
        cluster.add_site("north", f'proxy = "http://{LOGIN}@{proxy.address}"\n')
        cluster.start_run(1)

        def list_uploads():
            assert proxy.uploaded_byte_count < 1_000_000, "the agent has sent 1 MB without a receipt"
            return cluster.run_command("uploads", "--site", "north")

        [upload] = wait_until(list_uploads, "a receipt")
    assert MAX_CONNECTION_BYTES < upload["receipt"]["size_bytes"] < 256 << 10
