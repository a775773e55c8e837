"""TCP relays in front of the replicas, which partition them without root privileges."""

import asyncio
import contextlib
import os
import socket
import struct
import sys
from collections.abc import Callable, Iterable
from multiprocessing.managers import BaseManager
from pathlib import Path
from weakref import WeakKeyDictionary

from tools.harness.proxy import Connection, Endpoint, Proxy

# A node that opened a connection, the node that accepted it, and `request` or `reply`.
Flow = tuple[str, str, str]

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1


class Network(Proxy):
    """Runs in the process of a `NetworkManager`, which calls the public methods from its own threads."""

    def __init__(self) -> None:
        if not Path("/proc/thread-self/children").exists():
            raise RuntimeError("this kernel lacks /proc/PID/task/TID/children, so a partition would block nothing")
        super().__init__()
        # The node behind each relay, and the port that it listens on.
        self._routes: dict[Endpoint, tuple[str, int]] = {}
        self._sources: WeakKeyDictionary[Connection, str] = WeakKeyDictionary()
        self._blocked_flows: set[Flow] = set()
        # If set, only connections to this public port are blocked.
        self._blocked_port: int | None = None
        self._delay_seconds = 0.0
        self._healed = asyncio.Event()
        self._socket_owners: dict[str, str] = {}

    def add_relay(self, node: str, host: str, public_port: int, listen_port: int) -> None:
        self._routes[host, public_port] = node, listen_port
        self.start_listener(host, public_port)

    async def open_upstream(
        self, connection: Connection, reader: asyncio.StreamReader
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        endpoint = connection.endpoints[1]
        return await asyncio.open_connection(endpoint[0], self._routes[endpoint][1])

    async def admit_chunk(self, connection: Connection, direction: str, data: bytes) -> bool:
        if self._delay_seconds:
            await asyncio.sleep(self._delay_seconds)
        while self._is_blocked(connection, direction):
            await self._healed.wait()
        return True

    def block_flows(self, flows: list[Flow], port: int | None = None) -> None:
        """Holds the bytes of `flows` back, without closing any connection. `port` limits the whole partition."""

        async def block_in_loop() -> None:
            self._blocked_flows.update(flows)
            self._blocked_port = port
            self._healed.clear()

        self.run_coroutine(block_in_loop())

    def replace_blocked_flows(self, flows: list[Flow]) -> None:
        """Changes the partition with no moment in which all links work."""

        async def replace_in_loop() -> None:
            self._blocked_flows, self._blocked_port = set(flows), None
            self._healed.set()
            self._healed.clear()

        self.run_coroutine(replace_in_loop())

    def heal_partition(self, drops_held_bytes: bool) -> None:
        """Delivers the held bytes late, or closes their connections."""

        async def heal_in_loop() -> None:
            for connection in self.connections:
                if drops_held_bytes and any(self._is_blocked(connection, side) for side in ("request", "reply")):
                    for writer in connection.writers:
                        writer.transport.abort()
            self._blocked_flows.clear()
            self._healed.set()

        self.run_coroutine(heal_in_loop())

    def set_delay(self, delay_seconds: float) -> None:
        """Delays each chunk of up to 64 KiB, in each direction."""
        self._delay_seconds = delay_seconds

    def _is_blocked(self, connection: Connection, direction: str) -> bool:
        if not self._blocked_flows or self._blocked_port not in (None, connection.endpoints[1][1]):
            return False
        if connection not in self._sources:
            self._sources[connection] = self._identify_source(connection)
        return (self._sources[connection], self._routes[connection.endpoints[1]][0], direction) in self._blocked_flows

    def _identify_source(self, connection: Connection) -> str:
        """All nodes dial the same address and TLS hides their names, so the socket's owner identifies the source."""
        if not (inode := find_socket_inode(*connection.endpoints)):
            return ""
        # One scan serves a whole burst of connections.
        if (link := f"socket:[{inode}]") not in self._socket_owners:
            self._socket_owners = find_descriptor_owners(os.getppid())
        return self._socket_owners.get(link, "")


class NetworkManager(BaseManager):
    """Keeps the relays out of the sites' event loop, whose lag would delay every link between the replicas."""

    Network: Callable[[], Network]


NetworkManager.register("Network", Network)


def find_descriptor_owners(parent_pid: int) -> dict[str, str]:
    """Maps the open files of the nodes and agents under `parent_pid` to the name of their working directory."""
    owners, pids = {}, []
    for path in Path(f"/proc/{parent_pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pids += (path / "children").read_text().split()
    for pid in set(pids):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            # The relays and the recording sites have most of the sockets.
            if os.path.samefile(f"/proc/{pid}/exe", sys.executable):
                continue
            name = Path(f"/proc/{pid}/cwd").readlink().name
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with contextlib.suppress(FileNotFoundError):
                    owners[os.readlink(f"/proc/{pid}/fd/{descriptor}")] = name
    return owners


def find_socket_inode(local: Endpoint, remote: Endpoint) -> int | None:
    """Looks up one TCP socket with sock_diag(7). Reading /proc/net/tcp is slow enough to stall the other links."""
    socket_id = struct.pack(">HH16s16s", local[1], remote[1], socket.inet_aton(local[0]), socket.inet_aton(remote[0]))
    # An `inet_diag_req_v2` for any state, interface and cookie.
    request = struct.pack("=BBxxi36siq", socket.AF_INET, socket.IPPROTO_TCP, -1, socket_id, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST) + request)
        reply = netlink.recv(4096)
    message_type, inode = struct.unpack_from("=4xH78xI", reply)
    return int(inode) if message_type == SOCK_DIAG_BY_FAMILY else None


def list_flows(sources: Iterable[str], destinations: Iterable[str], direction: str) -> list[Flow]:
    return [(source, destination, direction) for source in sources for destination in destinations]


def list_all_flows(side: list[str], other_side: list[str]) -> list[Flow]:
    pairs = [(side, other_side), (other_side, side)]
    return [flow for pair in pairs for direction in ("request", "reply") for flow in list_flows(*pair, direction)]
