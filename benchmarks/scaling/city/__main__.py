"""Shows where the time of a night goes, with thousands of sites that replay real agents.

    cargo build --release --bin pessimist --example city
    python3 -m benchmarks.scaling.city record trace
    target/release/pessimist cluster create --task trace/task a=127.0.0.1:7400 b=127.0.0.1:7402 c=127.0.0.1:7404
    python3 -m benchmarks.scaling.city run trace cluster results --operator \\
        --nodes a=0-7 b=8-15 c=16-23 --generators 0=24 1=25 2=26 3=27 4=28 5=29 6=30 7=31
    python3 -m benchmarks.scaling.city report results

Shards come from `cluster create-node NAME=ADDRESS --shard`, and are listed in `--nodes` too. The operator adds them.

For separate machines, give `cluster create` their addresses, and copy its directory and the trace to each. Start `run`
on all of them, with the same options except the roles, and copy their results into one directory. One machine must be
the operator. Their clocks must be synchronized.
"""

import argparse
import resource
import signal
from pathlib import Path

from .faults import ACTIONS, Fault
from .record import record_trace
from .report import print_report
from .run import run_roles
from .traffic import measure_traffic


def parse_role(text: str) -> tuple[str, range]:
    name, cores = text.split("=")
    bounds = list(map(int, cores.split("-")))
    return name, range(bounds[0], bounds[-1] + 1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--generator-binary", type=Path, default=Path("target/release/examples/city"))
    parser.add_argument("--work-directory", type=Path, default=Path("target"), help="holds the temporary data")
    parser.add_argument("--round-count", type=int, default=30)
    parser.add_argument("--seed", type=int, default=0)
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", help="record a night of real agents, each on its own core")
    record.add_argument("trace_directory", type=Path)
    record.add_argument("--agent-count", type=int, default=24)
    record.add_argument("--form", default="buildings", help="as for `pessimist generate`")
    record.add_argument("--first-port", type=int, default=7400, help="of six on loopback")
    record.set_defaults(run_command=record_trace)

    run = commands.add_parser("run", help="run this machine's roles")
    run.add_argument("trace_directory", type=Path)
    run.add_argument("cluster_directory", type=Path, help="written by `pessimist cluster create`; it is only read")
    run.add_argument("results_directory", type=Path)
    run.add_argument("--nodes", nargs="*", type=parse_role, default=[], metavar="NAME=CORE-CORE")
    run.add_argument("--generators", nargs="*", type=parse_role, default=[], metavar="INDEX=CORE-CORE")
    run.add_argument("--operator", action="store_true", help="start the run, and read and audit the ledger")
    run.add_argument("--generator-count", type=int, default=8, help="on all machines; a site needs 6 descriptors")
    run.add_argument("--site-count", type=int, default=15_000)
    run.add_argument("--timeout-seconds", type=float, default=1800, help="the run is cancelled after this time")
    run.add_argument(
        "--faults",
        nargs="*",
        type=Fault.parse_text,
        default=[],
        metavar="ROUND:ACTION:TARGET",
        help=f"at half the round's quorum; one of {', '.join(ACTIONS)}; on leader, follower, a node or a generator",
    )
    run.add_argument("--interface", default="lo", help="the network interface whose traffic is counted")
    run.add_argument("--profile", action="store_true", help="divide the nodes' CPU time with `perf`")
    run.set_defaults(run_command=run_roles)

    traffic = commands.add_parser("traffic", help="count the bytes of one of four real agents during a night")
    traffic.add_argument("--kilobit-rate", type=float, default=50, help="of that agent's link, in each direction")
    traffic.add_argument("--first-port", type=int, default=7400, help="of six on loopback")
    traffic.set_defaults(run_command=measure_traffic)

    report = commands.add_parser("report", help="print the tables, and fail if an answer was wrong")
    report.add_argument("results_directory", type=Path)
    report.set_defaults(run_command=print_report)
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    arguments = parse_arguments()
    arguments.run_command(arguments)
