"""Gives each stated limit an input beyond it under a memory cap, and prints how long the refusal took.

It fails unless every input is refused with a message that names the limit, or is clamped to the limit.
"""

import argparse
import gzip
import random
import struct
import sys
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import pyarrow
import pyarrow.parquet
from blake3 import blake3

from .cluster import SETTINGS, SITE, TimedCluster
from .processes import Runner

MEMORY_CAP_BYTES = 512 << 20
MEBIBYTE = 1 << 20

# The input, the text that the refusal must contain, the seconds that it took, and the refusal.
Results = Iterator[tuple[str, str, float, str]]


def write_oversized_files(directory: Path) -> None:
    table = pyarrow.parquet.read_table(directory / "task/reference.parquet").take([0] * 1_000_000)
    with pyarrow.parquet.ParquetWriter(directory / "compressed.parquet", table.schema, compression="zstd") as writer:
        for _ in range(30):
            writer.write_table(table)
    # Only a footer, which declares the row groups of that file 70 times.
    footers = [pyarrow.parquet.read_metadata(directory / "compressed.parquet") for _ in range(70)]
    pyarrow.parquet.write_metadata(table.schema, directory / "rows.parquet", metadata_collector=footers)
    header = ",".join(table.column_names).encode() + b"\n"
    for name, prefix in ("columns.csv", b"a," * MEBIBYTE), ("row.csv", header + b'"'):
        with (directory / name).open("wb") as file:
            file.write(prefix)
            file.truncate(10 * MEMORY_CAP_BYTES)
    (directory / "title.csv").write_bytes(b"title\n" * 100 + header)
    task = (directory / "task/task.toml").read_text()
    for name, expression in ("lag.toml", "lag(load, 10081)"), ("expression.toml", "load" + " + 1" * 1000):
        (directory / name).write_text(f'{task}\n[reward]\nexpression = "{expression}"\n')
    (directory / "hold.toml").write_text("format.hold_seconds = 1e12\n")


def write_oversized_archives(directory: Path) -> None:
    header = ",".join(pyarrow.parquet.read_schema(directory / "task/reference.parquet").names).encode() + b"\n"
    blank_lines = (b" " * 1023 + b"\n") * 1024
    (directory / "expansion.gz").write_bytes(gzip.compress(header) + gzip.compress(blank_lines) * 1024)
    nested = header
    for _ in range(4):
        nested = gzip.compress(nested)
    (directory / "nested.gz").write_bytes(nested)
    with zipfile.ZipFile(directory / "strings.xlsx", "w", zipfile.ZIP_DEFLATED) as workbook:
        # The incompressible part keeps the workbook below the expansion limit.
        workbook.writestr("[Content_Types].xml", random.Random(0).randbytes(MEBIBYTE))
        workbook.writestr("xl/sharedStrings.xml", blank_lines * 129)
    tags = "".join(f"0,tag{index},1\n" for index in range(1_000_000))
    (directory / "tags.csv").write_text(f"timestamp,tag,value\n{tags}")


def check_commands(runner: Runner) -> Results:
    write_oversized_archives(runner.directory)
    write_oversized_files(runner.directory)
    for command, expected in [
        ("check-log task/task.toml columns.csv", "line 1 is longer than 1 MiB"),
        ("check-log task/task.toml row.csv", "longer than 1 MiB"),
        ("check-log task/task.toml expansion.gz", "over 200 times"),
        ("check-log task/task.toml nested.gz", "nested more than 3 deep"),
        ("check-log task/task.toml strings.xlsx", "over 128 MiB"),
        ("init tags.csv --output drafts", "over 2000 tags"),
        ("check-log task/task.toml title.csv", "first 100 lines"),
        ("check-log task/task.toml rows.parquet", "over 2000000000 rows"),
        ("check-log task/task.toml compressed.parquet", "the memory is full"),
        ("check-log task/task.toml task/sites --config hold.toml", "100000 steps"),
        ("check-log row.csv task/sites", "larger than 1 MiB"),
        ("check-log lag.toml task/sites", "between 1 and 10080"),
        ("check-log expression.toml task/sites", "longer than 2000 bytes"),
        ("site --config row.csv", "larger than 1 MiB"),
        ("generate fleet --sites 10001", "1 to 10000"),
        ("generate fleet --scale 11", "at most 10"),
        ("local task --output out --replicas 8", "1..=7"),
        ("""local task --output out --settings '{"critic_widths": [65536, 65536]}'""", "between 1 and 2048"),
        ("""local task --output out --settings '{"probe_count": 1000000000}'""", "probe_count must be between"),
        (f"sites invite {'a' * 65}", "1 to 64 bytes"),
    ]:
        measurement = runner.measure_command(command)
        yield command, expected, measurement.seconds, measurement.stderr if measurement.exit_code > 0 else ""


def check_endpoints(cluster: TimedCluster) -> Results:
    def create_run_request(settings: str) -> object:
        return {"request_id": "limits", "parameters": {"round_count": 1, "learner_settings": settings}}

    cluster.time_enrolment()
    cluster.send_request("operator", "POST", "/v1/runs", create_run_request(SETTINGS)).parse_json()
    upload_path = f"/v1/sites/{SITE}/uploads/{cluster.wait_for_round()['round']}"
    body = bytes(32 * MEBIBYTE)
    bad_header = struct.pack("<Q", 1 << 60)
    task_text = (cluster.runner.directory / "task/task.toml").read_text() + "#" * MEBIBYTE
    long_task = {"request_id": "long", "parameters": {"round_count": 1, "task_text": task_text}}
    query = f"?hash={blake3(bad_header).hexdigest()}&size_bytes="
    for label, expected, role, method, path, content in [
        ("an upload that declares 1 TB", "too_large", "site", "PUT", f"{upload_path}{query}{10**12}", body),
        ("an upload longer than declared", "too_large", "site", "PUT", f"{upload_path}{query}8", body),
        ("an upload with a header of 1 EiB", "exceeds the limit", "site", "PUT", f"{upload_path}{query}8", bad_header),
        ("a poll of 32 MiB", "too_large", "site", "POST", "/v1/poll", body),
        ("unrequested decisions of 32 MiB", "at most 262144 bytes", "site", "POST", "/v1/recovery/decisions", body),
        ("a task of 1 MiB", "limit is 1048576", "operator", "POST", "/v1/runs", long_task),
        ("a token for 1,000 years", "30 years", "operator", "POST", "/v1/sites/a/token", {"lifetime_seconds": 3 << 34}),
    ]:
        reply = cluster.send_request(role, method, path, content)
        yield label, expected, reply.seconds, reply.body.decode()


def check_clamped_parameters(cluster: TimedCluster) -> Results:
    sites = {"sites": [f"site-{index}" for index in range(10_000)]}
    assert cluster.send_request("operator", "POST", "/v1/sites", sites).status in (200, 204)
    reply = cluster.send_request("operator", "GET", f"/v1/sites?limit={10**12}")
    yield "a page of 10^12 items", "returns 1000 items", reply.seconds, f"returns {len(reply.parse_json())} items"
    reply = cluster.send_request("operator", "GET", f"/v1/status?after_index={10**12}&wait_ms={10**12}")
    assert reply.status == 200, reply.body
    yield "a long poll of 10^12 ms", "returns after 30 s", reply.seconds, f"returns after {int(reply.seconds)} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    with tempfile.TemporaryDirectory() as directory:
        runner = Runner(parser.parse_args().binary.resolve(), Path(directory), MEMORY_CAP_BYTES)
        cluster = TimedCluster(runner)
        results = list(check_commands(runner))
        with cluster.run_replicas():
            results += check_endpoints(cluster)
            results += check_clamped_parameters(cluster)
    print("| Input | Outcome | Milliseconds |\n|---|---|---:|")
    for label, expected, seconds, message in results:
        outcome = expected if expected in message else f"UNEXPECTED: {message[:200]!r}"
        print(f"| `{label}` | {outcome} | {1000 * seconds:,.0f} |")
    sys.exit(any(expected not in message for _, expected, _, message in results))


if __name__ == "__main__":
    main()
