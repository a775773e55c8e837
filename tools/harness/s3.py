"""A SeaweedFS server on loopback, with one bucket."""

import asyncio
import json
import shutil
import subprocess
from pathlib import Path
from typing import Self

from .cluster import find_free_address, wait_until
from .proxy import Connection, Proxy

CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}
BUCKET = "archive"
# A file that the filer gets in a directory below /buckets creates that bucket.
ROOTS = {"filer": "/buckets", "s3": ""}
# Where .ci/run installs it.
INSTALLED_PATH = Path(__file__).resolve().parents[2] / "target/seaweedfs/bin/weed"


def find_seaweedfs() -> str | None:
    return shutil.which(INSTALLED_PATH) or shutil.which("weed")


class S3Server:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        names = ["master", "volume", "filer", "s3"]
        self.ports = {name: int(find_free_address().split(":")[1]) for name in names}

    def __enter__(self) -> Self:
        self.directory.mkdir(parents=True, exist_ok=True)
        key = {"accessKey": CREDENTIALS["AWS_ACCESS_KEY_ID"], "secretKey": CREDENTIALS["AWS_SECRET_ACCESS_KEY"]}
        identity = {"name": "test", "credentials": [key], "actions": ["Read", "Write", "List"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        command = [find_seaweedfs() or "weed", "server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.config=s3.json"]
        command += ["-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none"]
        command += ["-master.volumeSizeLimitMB=1000", "-volume.max=100", "-volume.minFreeSpace=10MiB"]
        for name, port in self.ports.items():
            command += [f"-{name}.port={port}", f"-{name}.port.grpc={port + 1}"]
        with (self.directory / "server.log").open("a") as log:
            self.process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        try:
            wait_until(self._create_bucket, "SeaweedFS")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()
        for path in Path("/tmp").glob("seaweedfs-*.sock"):
            if int(path.stem.split("-")[-1]) // 2 * 2 in self.ports.values():
                path.unlink(missing_ok=True)

    def _create_bucket(self) -> bool:
        """The first object also waits for the server's volumes, which takes 15 s."""
        options = ["--silent", "--fail", "--noproxy", "*", "--max-time", "60", "--request", "PUT", "--data", "text"]
        options += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", ":".join(CREDENTIALS.values())]
        options += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        urls = [f"http://127.0.0.1:{self.ports[name]}{path}/{BUCKET}/first" for name, path in ROOTS.items()]
        return all(subprocess.run(["curl", *options, url], capture_output=True).returncode == 0 for url in urls)

    def get_url(self, prefix: str, port: int | None = None) -> str:
        """`port` is that of a proxy in front of the server."""
        return f"s3://{BUCKET}/{prefix}?endpoint=http://127.0.0.1:{port or self.ports['s3']}"


class S3Link(Proxy):
    """The network between the nodes and an `S3Server`."""

    chunk_bytes = 1 << 24

    def __init__(self, server: S3Server) -> None:
        super().__init__()
        self.is_blocked = False
        # A failed conditional write then gets the reply of a server that ignores conditions.
        self.hides_conditions = False
        self.round_trip_seconds = 0.0
        self._server_port = server.ports["s3"]
        self.port = int(self.start_listener().split(":")[1])

    async def open_upstream(
        self, connection: Connection, reader: asyncio.StreamReader
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection("127.0.0.1", self._server_port)

    async def admit_chunk(self, connection: Connection, direction: str, data: bytes) -> bool:
        if direction == "reply" and data.startswith(b"HTTP/1.1 "):
            await asyncio.sleep(self.round_trip_seconds)
        while self.is_blocked:
            await asyncio.sleep(0.05)
        if self.hides_conditions and data.startswith(b"HTTP/1.1 412"):
            connection.writers[0].write(b'HTTP/1.1 200 OK\r\nETag: "0"\r\nContent-Length: 0\r\n\r\n')
            return False
        return True
