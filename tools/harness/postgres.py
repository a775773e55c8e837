"""Debian's PostgreSQL on loopback."""

import csv
import io
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

from .cluster import find_free_address, wait_until

PASSWORD = "Zq7 p@ss/wörd"
POSTGRES_DIRECTORY = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=Path("/absent/initdb")).parent


def create_certificate(directory: Path, name: str) -> Path:
    """Returns a self-signed certificate with the alternative name localhost."""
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
            shutil.chown(path, "postgres")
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
