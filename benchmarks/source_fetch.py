"""Times a first fetch from PostgreSQL against psql's \\copy of the same rows, both over TLS.

python -m benchmarks.source_fetch BINARY [--years 2] [--tags 20]
"""

import argparse
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from tools.harness.postgres import PASSWORD, Postgres

REPEAT_COUNT = 3
QUERY = "select * from history where ts >= $1 and ts < $2"


def time_fetch(binary: Path, directory: Path) -> str:
    """Ends `check-log` when its fetch has ended, so that the import is not measured."""
    command = [str(binary), "check-log", "task.toml", "--config", "site.toml"]
    environment, start = os.environ | {"RUST_LOG": "pessimist_source=debug"}, time.monotonic()
    with subprocess.Popen(command, cwd=directory, env=environment, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr
        line = process.stderr.readline()
        seconds, status = time.monotonic() - start, Path(f"/proc/{process.pid}/status").read_text()
        process.kill()
    assert "the fetch has ended" in line, line
    peak_megabytes = int(status.split("VmHWM:")[1].split()[0]) / 1000
    return f"{seconds:.2f} s, {peak_megabytes:.0f} MB"


def count_rows(paths: list[Path]) -> int:
    return sum(path.read_bytes().count(b"\n") - 1 for path in paths)


def compare_fetches(binary: Path, server: Postgres, directory: Path) -> None:
    url, output_path = server.format_url("postgres"), directory / "copy.csv"
    shutil.copy(Path(__file__).parents[1] / "examples/district-heating/task.toml", directory)
    (directory / "password").write_text(PASSWORD)
    source = f'[source]\nurl = "{url}"\nquery = "{QUERY}"\npassword_file = "password"'
    (directory / "site.toml").write_text(f'data_directory = "data"\n{source}')
    for _ in range(REPEAT_COUNT):
        start = time.monotonic()
        command = ["psql", "-q", url, "-c", f"\\copy history to '{output_path}' csv header"]
        subprocess.run(command, env=os.environ | {"PGPASSWORD": PASSWORD}, check=True)
        copy_seconds = time.monotonic() - start
        first_result, next_result = time_fetch(binary, directory), time_fetch(binary, directory)
        row_count = count_rows([output_path])
        assert count_rows(list(directory.glob("data/fetched/*/*.csv"))) == row_count
        print(f"{row_count} rows: \\copy {copy_seconds:.2f} s; first fetch {first_result}; next fetch {next_result}")
        shutil.rmtree(directory / "data")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--years", type=int, default=2)
    parser.add_argument("--tags", type=int, default=20)
    arguments, server = parser.parse_args(), Postgres()
    try:
        server.execute_sql(
            f"""create unlogged table history as
            select ts, 'plant.sensor_' || number as tag, round((100 * random())::numeric, 2)::float8 as value
            from generate_series(current_date - interval '{arguments.years} years', now(), '5 min') as ts,
                lateral generate_series(1, {arguments.tags}) as number order by ts;
            create index on history (ts); vacuum analyze history"""
        )
        with tempfile.TemporaryDirectory() as directory:
            compare_fetches(arguments.binary.resolve(), server, Path(directory))
    finally:
        server.stop_server()


if __name__ == "__main__":
    main()
