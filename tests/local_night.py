"""Runs `pessimist local` as a user does, and checks what it leaves behind."""

import json
import subprocess

import psutil

from tools.harness.cluster import wait_until

TIMEOUT_SECONDS = 900
# Each round then merges every live site, so what a run learns does not depend on the machine's load. A site that
# cannot train would delay each round by the whole duration.
WAIT_FOR_ALL_SITES = "--min-grace=2m"


def generate_fleet(binary, directory, site_count=5):
    arguments = ["generate", directory, "--sites", str(site_count), "--poor", "1", "--scale", "0.05"]
    subprocess.run([binary, *arguments], check=True, capture_output=True)
    return directory


class Night:
    """A running `pessimist local`, which is killed on leaving the context."""

    def __init__(self, binary, task_directory, output_directory, *arguments):
        self.output_directory = output_directory
        self.log_path = output_directory.with_suffix(".log")
        with self.log_path.open("w") as log:
            command = [binary, "local", task_directory, "--output", output_directory, *arguments]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def read_log(self):
        return self.log_path.read_text()

    def read_json(self, name):
        return json.loads((self.output_directory / name).read_text())

    def wait_for_text(self, text):
        wait_until(lambda: self.process.poll() is not None or text in self.read_log(), f"the log has {text!r}")
        assert text in self.read_log()

    def wait_for_exit(self):
        return self.process.wait(TIMEOUT_SECONDS)

    def list_live_pids(self):
        cluster = self.read_json("cluster.json")
        pids = [entry["pid"] for entry in cluster["replicas"] + cluster["sites"]]
        return [pid for pid in pids if is_running_in(pid, self.output_directory)]


def is_running_in(pid, output_directory):
    """Checks the config's path too, since the threads of parallel tests reuse a pid within seconds."""
    try:
        return any(argument.startswith(f"{output_directory}/") for argument in psutil.Process(pid).cmdline())
    except psutil.NoSuchProcess:
        return False


def run_night(binary, task_directory, output_directory, *arguments):
    with Night(binary, task_directory, output_directory, *arguments) as night:
        night.wait_for_exit()
    return night
