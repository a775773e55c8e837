"""The two ways in which a plant runs its policy."""

import os
import re
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import orjson

from .expressions import Expressions
from .workload import Table

# Maps a row to an answer with `status`, `reason` and `setpoints`.
Advisor = Callable[[dict[str, float]], Table]
ACTING_STATUSES = ("ok", "limited")
NUMBER_PATTERN = re.compile(r"-?\d[\d.]*")


def format_status(answer: Table) -> str:
    """Returns the status and the reason without its numbers, so that equal causes are counted together."""
    status: str = answer["status"]
    return f"{status}: {NUMBER_PATTERN.sub('N', reason)}" if (reason := answer.get("reason")) else status


def list_bounds(answer: Table) -> list[str]:
    """Returns each advised setpoint's name with what bounded its offset, if anything did."""
    phrases = (answer.get("explanation") or "").split("; ")
    return [
        f"{phrase.partition(' ')[0]}: {phrase.partition(', bounded by ')[2] or 'none'}" for phrase in phrases if phrase
    ]


@contextmanager
def open_live_advisor(command: Sequence[str | Path], error_path: Path) -> Iterator[Advisor]:
    pipe, has_rows, environment = subprocess.PIPE, False, os.environ | {"PESSIMIST_CLOCK": "feed"}
    with (
        error_path.open("ab") as errors,
        subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=errors, env=environment) as process,
    ):

        def request_advice(row: dict[str, float]) -> Table:
            nonlocal has_rows
            has_rows = True
            assert process.stdin and process.stdout
            process.stdin.write(orjson.dumps(row, option=orjson.OPT_APPEND_NEWLINE))
            process.stdin.flush()
            if not (line := process.stdout.readline()):
                raise RuntimeError(f"{command} exited with {process.wait()}: {error_path.read_text()[-2000:]}")
            answer: Table = orjson.loads(line)
            return answer

        yield request_advice
        process.communicate()
    # An outage can span the whole period, and `advise` refuses an empty input.
    if process.returncode and has_rows:
        raise RuntimeError(f"{command} exited with {process.returncode}; see {error_path}")


def create_session(model: bytes) -> Any:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(model, options)


def create_file_advisor(policy_path: Path, expressions: Expressions, action_names: Sequence[str]) -> Advisor:
    """Runs the policy file alone. The plant takes only `action_names` from it."""
    session = create_session(policy_path.read_bytes())
    task_names = [action["name"] for action in expressions.task["actions"]]
    indices = {name: task_names.index(name) for name in action_names}

    def run_policy(row: dict[str, float]) -> Table:
        observation = np.array([expressions.compute_observation(row)], dtype=np.float32)
        actions, is_valid = session.run(["action", "is_valid"], {"observation": observation})
        if not is_valid[0]:
            return {"status": "declined"}
        return {"status": "ok", "setpoints": {name: actions.item(index) for name, index in indices.items()}}

    return run_policy
