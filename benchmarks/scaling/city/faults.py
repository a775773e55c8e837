"""Faults and changes of the membership at the peak of a round."""

import dataclasses
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from .machine import Machine

ACTIONS = ["pause", "slow", "kill", "leave", "join"]
DURATION_SECONDS = 15
# A slow process is stopped for 90% of each period.
SLOW_PERIOD_SECONDS = 0.5
STATUS_INTERVAL_SECONDS = 0.1


@dataclasses.dataclass(frozen=True)
class Fault:
    round_number: int
    action: str
    target: str

    @classmethod
    def parse_text(cls, text: str) -> "Fault":
        round_number, action, target = text.split(":")
        if action not in ACTIONS:
            raise ValueError(f"the action {action!r} is not one of {ACTIONS}")
        return cls(int(round_number), action, target)


class Target:
    """A process of this machine. A killed one is started again."""

    def __init__(self, machine: Machine, name: str, start_process: Callable[[], subprocess.Popen[bytes]]) -> None:
        self.machine, self.name, self.start_process = machine, name, start_process
        self.process = start_process()

    def wait_for_peak(self, round_number: int) -> Any:
        """Returns the status once the round has half its quorum, or the run has ended."""

        def fetch_peak_status() -> Any:
            status = self.machine.fetch_json("/v1/status")
            record, state = status["round"], status["state"]
            if state["last_run"] and not state["active_run"]:
                return status
            progress = (
                (record["round"], 2 * record["reported_count"] >= record["quorum_size"]) if record else (0, False)
            )
            return progress >= (round_number, True) and status

        self.machine.wait_until(
            lambda: self.machine.fetch_json("/v1/status")["state"]["last_round"] >= round_number - 1
        )
        return self.machine.wait_until(fetch_peak_status, STATUS_INTERVAL_SECONDS)

    def inject_faults(self, faults: list[Fault]) -> list[dict[str, Any]]:
        """Returns the faults that applied to this process, with their Unix times."""
        records = []
        for fault in faults:
            if fault.target not in (self.name, "leader", "follower"):
                continue
            # The roles are read a round earlier, so that a killed leader's successor is not the next target.
            status = self.wait_for_peak(fault.round_number - 1)
            voters = [node["name"] for node in status["nodes"] if node["role"] == "voter"]
            roles = {"leader": status["leader"], "follower": min(set(voters) - {status["leader"]})}
            status = self.wait_for_peak(fault.round_number)
            if status["round"] and roles.get(fault.target, fault.target) == self.name:
                record = {"name": self.name, "round": status["round"]["round"], "started_at_ms": time.time() * 1000}
                self.apply_action(fault.action)
                records.append(dataclasses.asdict(fault) | record | {"ended_at_ms": time.time() * 1000})
        return records

    def apply_action(self, action: str) -> None:
        if action == "kill":
            self.process.kill()
            self.machine.exit_event.wait(DURATION_SECONDS)
            self.process = self.start_process()
        elif action == "leave":
            self.machine.run_command("nodes", "remove", self.name)
        elif action == "join":
            self.machine.add_shard(self.name)
        else:
            period, stopped_share = (DURATION_SECONDS, 1.0) if action == "pause" else (SLOW_PERIOD_SECONDS, 0.9)
            for _ in range(round(DURATION_SECONDS / period)):
                self.process.send_signal(signal.SIGSTOP)
                time.sleep(period * stopped_share)
                self.process.send_signal(signal.SIGCONT)
                time.sleep(period * (1 - stopped_share))
