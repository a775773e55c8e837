"""The fault test's HTTP client, against a simulated node."""

import asyncio
import ssl
from pathlib import Path
from typing import Any

from tools.fault_test.api import Client, Reply
from tools.fault_test.history import Json, Recorder

UPLOAD_BYTES = 1000
BYTES_PER_TIMEOUT = 600
MAX_ATTEMPT_COUNT = 5


class OverloadedClient(Client):
    """Each request times out after `BYTES_PER_TIMEOUT`. The node keeps those bytes, as a replica does."""

    received_bytes = 0
    attempt_count = 0

    async def call_node(self, node: str, method: str, path: str, query: Json, *_: Any, **__: Any) -> Reply:
        if path.endswith("/transfer"):
            return Reply(200, {"received_bytes": self.received_bytes})
        self.attempt_count += 1
        assert self.attempt_count <= MAX_ATTEMPT_COUNT, f"the upload stays at byte {self.received_bytes}"
        assert query["offset"] <= self.received_bytes
        self.received_bytes = min(query["offset"] + BYTES_PER_TIMEOUT, UPLOAD_BYTES)
        return Reply(200 if self.received_bytes == UPLOAD_BYTES else 0)


def test_client_completes_an_upload_that_takes_longer_than_its_timeout(tmp_path: Path) -> None:
    async def send_upload(recorder: Recorder) -> Reply:
        client = OverloadedClient("north", ssl.create_default_context(), {"a": "node.invalid"}, recorder)
        try:
            query = {"hash": "0" * 64, "size_bytes": UPLOAD_BYTES, "offset": 0}
            return await client.call_cluster("PUT", "/v1/sites/north/uploads/1", query, data=bytes(UPLOAD_BYTES))
        finally:
            await client.close_session()

    recorder = Recorder(tmp_path / "history.jsonl.gz")
    try:
        assert asyncio.run(send_upload(recorder)).status == 200
    finally:
        recorder.close()
