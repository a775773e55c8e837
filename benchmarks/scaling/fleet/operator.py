"""The operator's role: it starts each run when all sites are ready, and reports from the ledger."""

import json
import statistics
from typing import Any

from .machine import Machine, Night, compute_percentiles, print_result

# A leader's death can also lengthen the rounds that follow it.
AFFECTED_ROUND_COUNT = 3
STAGES = {
    "round": ("opened_at_ms", "closed_at_ms"),
    "until_quorum": ("opened_at_ms", "quorum_at_ms"),
    "quorum_to_seal": ("quorum_at_ms", "sealed_at_ms"),
    "seal_to_publication": ("sealed_at_ms", "closed_at_ms"),
}


def get_term(status: Any) -> int:
    return int(max(report["health"]["term"] for report in status["node_reports"] if report["health"]))


def measure_night(machine: Machine, run: int, night: Night) -> None:
    arguments = machine.arguments

    def fetch_ready_status() -> Any:
        status = machine.fetch_json("/v1/status")
        is_ready = all(report["is_reachable"] and report["health"]["is_ready"] for report in status["node_reports"])
        return is_ready and status["live_site_count"] == arguments.site_count * (1 + arguments.replay_factor) and status

    first_term = get_term(machine.poll_until(fetch_ready_status))
    parameters = {"round_count": night.round_count, "timing": json.loads(arguments.timing)}
    machine.fetch_json("/v1/runs", {"request_id": str(run), "parameters": parameters})
    machine.poll_until(lambda: machine.fetch_json(f"/v1/runs/{run}")["finished_at_ms"])
    status = machine.fetch_json("/v1/status")
    record = status["run"]
    rounds = machine.fetch_json(f"/v1/rounds?from={record['first_round']}")
    seconds = {name: [(item[end] - item[start]) / 1000 for item in rounds] for name, (start, end) in STAGES.items()}
    affected = seconds["round"][night.round_count // 2 :][:AFFECTED_ROUND_COUNT]
    usual_seconds = statistics.median(seconds["round"][1 : night.round_count // 2] or [0])
    print_result(
        run=run,
        kind=night.kind,
        last_version_seconds=(record["finished_at_ms"] - record["started_at_ms"]) / 1000,
        **{name: compute_percentiles(values) for name, values in seconds.items()},
        round_seconds=[round(value, 2) for value in seconds["round"]],
        pause_cost_seconds=round(sum(affected) - len(affected) * usual_seconds, 2) if night.kind == "pause" else None,
        merged_share=round(statistics.mean(item["reported_count"] / item["roster_size"] for item in rounds), 2),
        refused_count=record["refused_count"],
        score=round(status["latest_version"]["manifest"]["score"], 4),
        election_count=get_term(status) - first_term,
    )


def run_operator(machine: Machine) -> None:
    def wait_for_machines(barrier: str) -> None:
        machine.poll_until(lambda: machine.count_barrier_entries(barrier) == machine.arguments.machine_count)

    machine.fetch_json("/v1/status")
    for worker in machine.arguments.workers:
        machine.run_command("nodes", "add", "--worker", worker)
    for run, night in enumerate(machine.arguments.nights, 1):
        wait_for_machines(f"run{run}")
        measure_night(machine, run, night)
    status = machine.fetch_json("/v1/status")
    # This runs during the replaying sites' own audits.
    audit = machine.run_process("audit", "--json")
    wait_for_machines("done")
    machine.run_command("versions", "export", status["state"]["latest_version"], "policy.onnx")
    election_count = get_term(machine.fetch_json("/v1/status")) - get_term(status)
    print_result(audit=json.loads(audit.stdout or "null"), error=audit.stderr, election_count=election_count)
    machine.enter_barrier("end")
