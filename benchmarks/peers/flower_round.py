"""Times Flower's FedAvg rounds with 120 clients of 20 MB, for comparison with benchmarks/coordinator/burst.py.

    taskset -c 0-7 python3 benchmarks/peers/flower_round.py

It uses Flower's gRPC transport, its fastest, without TLS. Clients do not train, and the server stores nothing. A round
includes the download of the model and the averaging. The run needs about 45 GB of memory.
"""

import argparse
import json
import os
import resource
import socket
import subprocess
import sys
import threading
import time
from typing import Any

import numpy as np

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
import flwr

HOST, PORT = "127.0.0.1", 9710
CLIENT_PROCESS_COUNT = 12


def run_clients(client_count: int) -> None:
    def fit_model(_self: object, parameters: list[Any], _config: object) -> tuple[list[Any], int, dict[str, Any]]:
        return [array + 1 for array in parameters], 1, {}

    client_class = type("IncrementClient", (flwr.client.NumPyClient,), {"fit": fit_model})
    while True:
        with socket.socket() as probe:
            if probe.connect_ex((HOST, PORT)) == 0:
                break
        time.sleep(0.1)
    for _ in range(client_count):
        options = {"server_address": f"{HOST}:{PORT}", "client": client_class().to_client(), "insecure": True}
        threading.Thread(target=flwr.client.start_client, kwargs=options).start()


def run_server(client_count: int, round_count: int, size_bytes: int) -> None:
    clients = flwr.server.SimpleClientManager()
    previous_end = 0.0

    def record_round(round_number: int, arrays: list[Any], _config: object) -> None:
        nonlocal previous_end
        assert abs(arrays[0][-1] - round_number) < 1e-3, "the average is wrong"
        if round_number == 0:
            clients.wait_for(client_count)
        else:
            peak_memory_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 // 10**6
            seconds = round(time.monotonic() - previous_end, 2)
            print(json.dumps({"round": round_number, "round_seconds": seconds, "peak_memory_mb": peak_memory_mb}))
        previous_end = time.monotonic()

    strategy = flwr.server.strategy.FedAvg(
        fraction_evaluate=0.0,
        min_fit_clients=client_count,
        min_available_clients=client_count,
        accept_failures=False,
        evaluate_fn=record_round,
        initial_parameters=flwr.common.ndarrays_to_parameters([np.zeros(size_bytes // 4, np.float32)]),
    )
    config = flwr.server.ServerConfig(num_rounds=round_count)
    flwr.server.start_server(server_address=f"{HOST}:{PORT}", config=config, client_manager=clients, strategy=strategy)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--clients-per-process", type=int, default=10, help=f"in {CLIENT_PROCESS_COUNT} processes")
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--size-bytes", type=int, default=20_000_000)
    parser.add_argument("--client-process", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.client_process:
        run_clients(arguments.clients_per_process)
        return
    # With glibc's defaults, the clients keep their freed buffers and exhaust the machine's memory.
    environment = os.environ | {"MALLOC_ARENA_MAX": "1", "MALLOC_MMAP_THRESHOLD_": str(1 << 20)}
    command = [sys.executable, *sys.argv, "--client-process"]
    processes = [
        subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL) for _ in range(CLIENT_PROCESS_COUNT)
    ]
    try:
        run_server(arguments.clients_per_process * CLIENT_PROCESS_COUNT, arguments.round_count, arguments.size_bytes)
    finally:
        for process in processes:
            process.kill()


if __name__ == "__main__":
    main()
