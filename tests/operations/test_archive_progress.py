"""Commits continue when the leader's link to the archive fails, or passes a large file slowly."""

import asyncio
import contextlib
import os

import test_archive
from test_archive import wait_for_archive

from tools.harness.cluster import wait_until
from tools.harness.s3 import S3Link

s3_server = test_archive.s3_server


class BlobStallingLink(S3Link):
    is_stalled = False

    async def admit_chunk(self, connection, direction, data):
        while self.is_stalled and data.startswith(b"PUT ") and b"/models/" in data.partition(b"\r\n")[0]:
            await asyncio.sleep(0.05)
        return True


class BlobDelayingLink(S3Link):
    delay_seconds = 0

    async def admit_chunk(self, connection, direction, data):
        if data.startswith(b"PUT ") and b"/models/" in data.partition(b"\r\n")[0]:
            await asyncio.sleep(self.delay_seconds)
        return True


def test_leader_finishes_a_slow_write_while_another_replica_is_down(deployment, s3_server):
    with BlobDelayingLink(s3_server) as link:
        deployment.start_cluster("--archive", s3_server.get_url("cluster", link.port))
        wait_for_archive(deployment, True)
        deployment.run_command("tasks", "list")
        leader = deployment.wait_for_leader()
        deployment.kill_process(next(name for name in "abc" if name != leader))
        (deployment.root / "task/inputs.bin").write_bytes(os.urandom(20 << 20))
        # A leader with a failing archive yields after 15 s, and the request's timeout is 45 s.
        link.delay_seconds = 20
        deployment.run_process("tasks", "propose", "task")
        wait_until(lambda: deployment.run_process("releases", "hold").returncode == 0, "a commit")
        output = "".join(deployment.read_output(name) for name in "abc")
        assert "replies take over" in output
        assert "it cannot use the archive" not in output


def test_leader_without_the_archive_yields_while_another_replica_is_down(deployment, s3_server):
    with contextlib.ExitStack() as stack:
        links = {name: stack.enter_context(S3Link(s3_server)) for name in "abc"}
        deployment.environments = {
            name: {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.port}"} for name, link in links.items()
        }
        deployment.start_cluster()
        deployment.run_command("archive", "attach", s3_server.get_url("cluster").partition("?")[0])
        wait_for_archive(deployment, True)
        leader = deployment.wait_for_leader()
        deployment.kill_process(next(name for name in "abc" if name != leader))
        links[leader].is_blocked = True
        wait_until(lambda: deployment.run_process("releases", "hold").returncode == 0, "a commit")


def test_archive_is_suspended_while_it_takes_a_large_file_slowly(deployment, s3_server):
    with BlobStallingLink(s3_server) as link:
        deployment.start_cluster("--archive", s3_server.get_url("cluster", link.port))
        wait_for_archive(deployment, True)
        deployment.run_command("tasks", "list")
        (deployment.root / "task/inputs.bin").write_bytes(os.urandom(20 << 20))
        link.is_stalled = True
        deployment.run_command("tasks", "propose", "task")
        # The request's own timeout, which is 45 s, has another message.
        assert any("replies take over" in deployment.read_output(name) for name in "abc")
        link.is_stalled = False
        wait_for_archive(deployment, True)
