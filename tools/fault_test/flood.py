"""One faulty site that sends every operation of docs/openapi.json to every node, until it is killed.

It runs in its own process, so that it does not delay the recording clients. After its first pass over the operations,
it prints one line of JSON with each operation's replies.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import ssl
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from tools.harness.https import create_tls_context

from .api import SERVER_NAME, parse_json

OPENAPI_PATH = Path(__file__).parents[2] / "docs/openapi.json"
MODES = ("oversized", "unfinished", "unread", "repeated")
# For each node. A site's key may have 64.
CONNECTION_COUNT = 48
DECLARED_BYTES = 1 << 30
OVERSIZED_BYTES = 3 << 20
UNFINISHED_BYTES = 1 << 20
PIPELINED_REQUEST_COUNT = 100
REPEATED_REQUEST_COUNT = 10
STALL_SECONDS = 2.0


@dataclass(frozen=True)
class Operation:
    method: str
    path: str
    has_body: bool

    def encode_request(self, body: bytes, declared_bytes: int) -> bytes:
        query = f"?hash={'0' * 64}&size_bytes={declared_bytes}" if "/uploads/" in self.path else ""
        headers = f"Host: {SERVER_NAME}\r\nContent-Type: application/json\r\nContent-Length: {declared_bytes}"
        return f"{self.method} {self.path}{query} HTTP/1.1\r\n{headers}\r\n\r\n".encode() + body


def list_operations(site: str, round_number: int) -> list[Operation]:
    parameters = defaultdict[str, object](lambda: 1, site=site, round=round_number, bundle="0" * 64)
    return [
        Operation(method.upper(), path.format_map(parameters), "requestBody" in item)
        for path, methods in json.loads(OPENAPI_PATH.read_text())["paths"].items()
        for method, item in methods.items()
    ]


@contextlib.asynccontextmanager
async def open_connection(
    address: str, context: ssl.SSLContext
) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    host, port = address.rsplit(":", 1)
    reader, writer = await asyncio.open_connection(host, port, ssl=context, server_hostname=SERVER_NAME)
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


async def read_reply(reader: asyncio.StreamReader) -> str:
    """Returns `ok`, the error's code, or the status of an error without a code."""
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().splitlines()
    headers = dict(line.split(": ", 1) for line in lines if line)
    body = parse_json(await reader.readexactly(int(headers.get("content-length", 0))))
    if (status := int(status_line.split()[1])) < 400:
        return "ok"
    return str(body.get("code", status) if isinstance(body, dict) else status)


async def send_requests(mode: str, operation: Operation, address: str, context: ssl.SSLContext) -> set[str]:
    body = b"" if not operation.has_body else b"[]" if operation.path.endswith("/savings") else b"{}"
    async with open_connection(address, context) as (reader, writer):
        if mode == "oversized":
            writer.write(operation.encode_request(b" " * OVERSIZED_BYTES, DECLARED_BYTES))
            return {await read_reply(reader)}
        if mode == "repeated":
            writer.write(operation.encode_request(body, len(body)) * REPEATED_REQUEST_COUNT)
            return {await read_reply(reader) for _ in range(REPEATED_REQUEST_COUNT)}
        if mode == "unfinished":
            writer.write(operation.encode_request(b" " * UNFINISHED_BYTES, UNFINISHED_BYTES + 1))
        else:
            writer.transport.pause_reading()  # type: ignore[attr-defined]
            writer.write(operation.encode_request(body, len(body)) * PIPELINED_REQUEST_COUNT)
        await asyncio.sleep(STALL_SECONDS)
        return set()


async def flood_nodes(mode: str, operations: list[Operation], addresses: list[str], context: ssl.SSLContext) -> None:
    replies: defaultdict[str, set[str]] = defaultdict(set)
    pending = set(itertools.product(operations, addresses))

    async def run_connections(address: str, queue: "itertools.cycle[Operation]") -> None:
        for operation in queue:
            # The node closes a key's oldest connections, and may not have noticed the end of the earlier ones.
            with contextlib.suppress(OSError, EOFError):
                replies[f"{operation.method} {operation.path}"].update(
                    await send_requests(mode, operation, address, context)
                )
                if pending == {(operation, address)}:
                    print(json.dumps({name: sorted(codes) for name, codes in replies.items()}), flush=True)
                pending.discard((operation, address))

    queues = {address: itertools.cycle(operations) for address in addresses}
    await asyncio.gather(*(run_connections(*item) for item in queues.items() for _ in range(CONNECTION_COUNT)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=MODES)
    parser.add_argument("site_directory", type=Path)
    parser.add_argument("round", type=int)
    parser.add_argument("addresses", nargs="+")
    arguments = parser.parse_args()
    operations = list_operations(arguments.site_directory.name, arguments.round)
    context = create_tls_context(arguments.site_directory / "credentials")
    asyncio.run(flood_nodes(arguments.mode, operations, arguments.addresses, context))


if __name__ == "__main__":
    main()
