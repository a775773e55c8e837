"""Only the leader's link to the archive stalls the requests that write a blob."""

import contextlib
import os

import test_archive
from test_archive import wait_for_archive
from test_archive_progress import BlobStallingLink

from tools.harness.cluster import wait_until

s3_server = test_archive.s3_server


def test_leader_whose_blob_writes_time_out_yields_while_another_replica_is_down(deployment, s3_server):
    with contextlib.ExitStack() as stack:
        links = {name: stack.enter_context(BlobStallingLink(s3_server)) for name in "abc"}
        deployment.environments = {
            name: {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.port}"} for name, link in links.items()
        }
        deployment.start_cluster()
        deployment.run_command("archive", "attach", s3_server.get_url("cluster").partition("?")[0])
        wait_for_archive(deployment, True)
        deployment.run_command("tasks", "list")
        leader = deployment.wait_for_leader()
        deployment.kill_process(next(name for name in "abc" if name != leader))
        # The timeout of this blob's request is 9 s, and a write counts as slow after 5 s.
        (deployment.root / "task/inputs.bin").write_bytes(os.urandom(2 << 20))
        links[leader].is_stalled = True
        deployment.run_process("tasks", "propose", "task")
        wait_until(lambda: "passing the leadership" in deployment.read_output(leader), "the transfer")
