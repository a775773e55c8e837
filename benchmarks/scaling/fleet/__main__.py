"""Times nights of a fleet whose nodes and agents run on any number of machines, and prints JSON lines.

    cargo build --release --bin pessimist --example replay
    target/release/pessimist generate task --form field --sites 4 --scale 0.1
    target/release/pessimist cluster create --task task a=127.0.0.1:7400 b=127.0.0.1:7402 c=127.0.0.1:7404
    python3 -m benchmarks.scaling.fleet cluster --nodes a b c --machine-index 0 --operator --site-count 8

For separate machines, give `cluster create` their addresses, and copy its directory to each. Start the last command on
all of them, with the same options except the roles. One must be the operator. Their clocks must be synchronized.
"""

import argparse
import resource
import signal
import tempfile
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

from .machine import NIGHT_KINDS, Machine, parse_night
from .node import run_node
from .operator import run_operator
from .sites import run_sites


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster_directory", type=Path, help="written by `pessimist cluster create`; it is only read")
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--replay-binary", type=Path, default=Path("target/release/examples/replay"))
    parser.add_argument("--work-directory", type=Path, default=Path("target"), help="holds the temporary data")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs and metrics, and the last policy")
    roles = parser.add_argument_group("this machine's roles")
    roles.add_argument("--nodes", nargs="*", default=[], help="the replicas and workers to run")
    roles.add_argument("--machine-index", type=int, help="run this share of the sites")
    roles.add_argument("--operator", action="store_true", help="start the runs, and report and audit the ledger")
    fleet = parser.add_argument_group("the fleet")
    fleet.add_argument("--workers", nargs="*", default=[], metavar="NAME=HOST:PORT", help="from `cluster create-node`")
    fleet.add_argument("--machine-count", type=int, default=1, help="of the machines that run sites")
    fleet.add_argument("--site-count", type=int, default=120, help="of real agents")
    fleet.add_argument("--replay-factor", type=int, default=0, help="additional sites that repeat each agent's uploads")
    fleet.add_argument("--audit", action="store_true", help="at the end, those reconnect, download and audit at once")
    fleet.add_argument("--form", default="field", help="as for `pessimist generate`, like the next two")
    fleet.add_argument("--scale", type=float, default=1)
    fleet.add_argument("--seed", type=int, default=0)
    kinds = "; ".join(f"{kind}: {description}" for kind, description in NIGHT_KINDS.items())
    fleet.add_argument(
        "--nights", nargs="+", type=parse_night, default=[parse_night("plain:30")], metavar="KIND:ROUNDS", help=kinds
    )
    fleet.add_argument("--idle-seconds", type=float, default=0, help="from the last night's new rows to its run")
    fleet.add_argument("--timing", default="{}", help="JSON with the fields of the runs' timing to override")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with (
        tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory,
        ThreadPoolExecutor(len(arguments.nodes) + 2) as pool,
        Machine(arguments, Path(directory).resolve()) as machine,
    ):
        roles = [pool.submit(run_node, machine, name) for name in arguments.nodes]
        if arguments.machine_index is not None:
            roles.append(pool.submit(run_sites, machine))
        if arguments.operator:
            roles.append(pool.submit(run_operator, machine))
        for role in wait(roles, return_when=FIRST_EXCEPTION).done:
            role.result()


if __name__ == "__main__":
    main()
