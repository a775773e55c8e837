"""Debian's PostgreSQL and an asyncua server with a history, on loopback."""

import asyncio
import csv
import datetime
import io
import os
import shutil
import signal
import subprocess
import tempfile
import threading
from collections.abc import Coroutine, Iterable
from pathlib import Path
from typing import Any

from asyncua import Server, ua
from asyncua.crypto.cert_gen import setup_self_signed_certificate
from asyncua.crypto.permission_rules import User, UserRole
from asyncua.server.history import HistoryDict
from cryptography.x509.oid import ExtendedKeyUsageOID

from tools.harness.cluster import TIMEOUT_SECONDS, find_free_address, wait_until

PASSWORD = "Zq7 p@ss/wörd"
POSTGRES_DIRECTORY = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=Path("/absent/initdb")).parent


def create_certificate(directory: Path, name: str) -> Path:
    """Returns a self-signed certificate for localhost, made as PostgreSQL's manual describes."""
    options = ["-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost", "-nodes", "-days", "2"]
    paths = ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
    subprocess.run(["openssl", "req", "-x509", *options, *paths], cwd=directory, check=True, capture_output=True)
    return directory / f"{name}.crt"


class Postgres:
    """The user `reader` needs TLS and `PASSWORD`. The server's time zone is not UTC."""

    def __init__(self) -> None:
        # The server refuses to run as root, and its account cannot enter pytest's directories.
        self.directory = Path(tempfile.mkdtemp(prefix="pessimist-postgres-"))
        self.user = "postgres" if os.geteuid() == 0 else None
        self.port = find_free_address().split(":")[1]
        self.certificate_path = create_certificate(self.directory, "server")
        for path in [self.directory, *self.directory.iterdir()] if self.user else []:
            shutil.chown(path, self.user)
        command = [str(POSTGRES_DIRECTORY / "initdb"), "data", "--no-sync", "--username=admin", "--encoding=UTF8"]
        subprocess.run([*command, "--no-locale"], cwd=self.directory, user=self.user, check=True, capture_output=True)
        (self.directory / "data/pg_hba.conf").write_text(
            "local all admin trust\nhostssl all reader 127.0.0.1/32 scram-sha-256\n"
        )
        settings = {
            "port": self.port,
            "listen_addresses": "127.0.0.1",
            "unix_socket_directories": self.directory,
            "ssl": "on",
            "ssl_cert_file": self.certificate_path,
            "ssl_key_file": self.directory / "server.key",
            "timezone": "Asia/Kolkata",
            "datestyle": "sql,dmy",
            "fsync": "off",
        }
        options = [f"--{key}={value}" for key, value in settings.items()]
        command = [str(POSTGRES_DIRECTORY / "postgres"), "-D", "data", *options]
        self.process = subprocess.Popen(command, cwd=self.directory, user=self.user, stderr=subprocess.DEVNULL)
        wait_until(
            lambda: subprocess.run(self.create_command(), input=b"", capture_output=True).returncode == 0, "psql"
        )
        self.execute_sql(f"create user reader password '{PASSWORD}' in role pg_read_all_data")

    def stop_server(self) -> None:
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()
        shutil.rmtree(self.directory)

    def create_command(self, database: str = "postgres") -> list[str]:
        address = ["--host", str(self.directory), "--port", self.port, "--username=admin", database]
        return [str(POSTGRES_DIRECTORY / "psql"), "--no-psqlrc", "-qAt", "--set=ON_ERROR_STOP=1", *address]

    def execute_sql(self, sql: str, database: str = "postgres") -> str:
        result = subprocess.run(self.create_command(database), input=sql, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def insert_rows(self, database: str, table: str, rows: Iterable[Iterable[object]]) -> None:
        text = io.StringIO()
        csv.writer(text, lineterminator="\n").writerows(rows)
        self.execute_sql(f"copy {table} from stdin csv;\n{text.getvalue()}\\.\n", database)

    def format_url(self, database: str) -> str:
        return f"postgresql://reader@localhost:{self.port}/{database}"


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
                node_id, ua.QualifiedName(tag, 2), ua.Variant(0.0)
            )
            if tag in self.node_ids:
                await node.write_attribute(ua.AttributeIds.Historizing, ua.DataValue(True))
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
                data = ua.DataValue(ua.Variant(500.0 if value is None else value), status, SourceTimestamp=time)
                await self.storage.save_node_value(self.node_ids[tag], data)

        self.run_coroutine(save_values())

    def stop_server(self) -> None:
        self.run_coroutine(self.server.stop())
        self.loop.call_soon_threadsafe(self.loop.stop)
