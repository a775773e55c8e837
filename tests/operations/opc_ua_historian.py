"""An asyncua server with a history, on loopback."""

import asyncio
import datetime
import threading
from collections.abc import Coroutine, Iterable
from pathlib import Path
from typing import Any

from asyncua import Server, ua
from asyncua.crypto.cert_gen import setup_self_signed_certificate
from asyncua.crypto.permission_rules import User, UserRole
from asyncua.server.history import HistoryDict
from cryptography.x509.oid import ExtendedKeyUsageOID

from tools.harness.cluster import find_free_address
from tools.harness.https import TIMEOUT_SECONDS
from tools.harness.postgres import PASSWORD


class OpcUaHistorian:
    """With `is_secure`, it needs encryption, and the user `reader` with `PASSWORD`."""

    def __init__(self, directory: Path, tags: Iterable[str], is_secure: bool, page_size: int) -> None:
        self.address, self.is_secure = find_free_address(), is_secure
        self.storage, self.loop = HistoryDict(page_size), asyncio.new_event_loop()
        self.node_ids = {tag: ua.NodeId(tag, 2) for tag in tags}
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.run_coroutine(self.start_server(directory))

    def run_coroutine(self, coroutine: Coroutine[Any, Any, None]) -> None:
        asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(TIMEOUT_SECONDS)

    def get_user(
        self, iserver: object, username: str | None = None, password: str | None = None, certificate: object = None
    ) -> User | None:
        return User(role=UserRole.User) if not self.is_secure or (username, password) == ("reader", PASSWORD) else None

    async def start_server(self, directory: Path) -> None:
        self.server = Server(user_manager=self)
        await self.server.init()
        await self.server.set_application_uri("urn:historian")
        self.server.set_endpoint(f"opc.tcp://{self.address}")
        self.server.set_security_policy([ua.SecurityPolicyType.NoSecurity])
        if self.is_secure:
            key, certificate, usages = directory / "ua.pem", directory / "ua.der", [ExtendedKeyUsageOID.SERVER_AUTH]
            await setup_self_signed_certificate(key, certificate, "urn:historian", "historian", usages, {})
            self.server.set_security_policy([ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt])
            await self.server.load_certificate(certificate)
            await self.server.load_private_key(key)
        self.server.iserver.history_manager.set_storage(self.storage)
        await self.server.register_namespace("urn:example:plant")
        for tag, node_id in [*self.node_ids.items(), ("unrecorded", ua.NodeId("unrecorded", 2))]:
            node = await self.server.nodes.objects.add_variable_with_id(
                node_id, ua.QualifiedName(tag, 2), ua.Variant.from_python(0.0)
            )
            if tag in self.node_ids:
                await node.write_attribute(ua.AttributeIds.Historizing, ua.DataValue(ua.Variant.from_python(True)))
                for attribute in (ua.AttributeIds.AccessLevel, ua.AttributeIds.UserAccessLevel):
                    await node.set_attr_bit(attribute, ua.AccessLevel.HistoryRead)
                await self.storage.new_historized_node(node_id, None)
        await self.server.start()

    def add_values(self, values: Iterable[tuple[str, str, float | None]]) -> None:
        """Each is a timestamp, a tag and a reading. `None` stands for a stale number with a bad status."""

        async def save_values() -> None:
            for timestamp, tag, value in values:
                status = ua.StatusCode(ua.StatusCodes.BadSensorFailure if value is None else ua.StatusCodes.Good)
                time = datetime.datetime.fromisoformat(timestamp)
                data = ua.DataValue(
                    ua.Variant.from_python(500.0 if value is None else value), status, SourceTimestamp=time
                )
                await self.storage.save_node_value(self.node_ids[tag], data)

        self.run_coroutine(save_values())

    def stop_server(self) -> None:
        self.run_coroutine(self.server.stop())
        self.loop.call_soon_threadsafe(self.loop.stop)
