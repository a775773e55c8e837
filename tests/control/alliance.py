"""A cluster and its agents, which train the policy that the tests use."""

import copy
import fcntl
import json
import os
import shutil

from controlled_plant import ControlledPlant
from deployment import SITES, Deployment, write_log
from heating_plant import LIMITS, TASK, HeatingPlant
from local_night import WAIT_FOR_ALL_SITES

from tools.harness.cluster import wait_until

SITE_CONFIG = 'credentials_directory = "credentials"\ndata_directory = "data"\nlogs = ["logs"]\n'
TRIAL = "[trial]\namplitude = { setpoint = 1.5 }\n"


class Alliance(Deployment):
    def start_alliance(self, trial_sites=(), task_text=TASK):
        (self.root / "task/task.toml").write_text(task_text)
        self.settings = {}
        self.start_cluster()
        self.plants = {name: HeatingPlant(name) for name in SITES}
        for name, plant in self.plants.items():
            self.prepare_site(name)
            (self.root / name / "site.toml").write_text(SITE_CONFIG + LIMITS + TRIAL * (name in trial_sites))
            write_log(self.root / name / "logs/log.csv", plant.generate_log(day_count=120))
            assert self.enrol_site(name).returncode == 0
            self.start_agent(name)
        self.run_night(12)

    def run_night(self, round_count):
        self.start_run(round_count, "--wait", WAIT_FOR_ALL_SITES)
        self.wait_for_release()

    def wait_for_release(self):
        """Several releases, and a withdrawal too, can have the same version."""
        release = self.run_command("releases", "list")[0]["release"]
        for name in SITES:
            path = self.root / name / "data/released/release.json"
            wait_until(lambda path=path: path.exists() and json.loads(path.read_text())["release"] == release, name)

    def copy_release(self, name, destination):
        """Takes the lock under which the agent replaces these files."""
        descriptor = os.open(self.root / name / "data", os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            shutil.copytree(self.root / name / "data/released", destination)
        finally:
            os.close(descriptor)


def create_detached_plant(alliance, directory, server_type):
    """Returns a copy of a plant with its first site policy, and with no agent."""
    shutil.copytree(alliance.root / "first-release", directory / "data/released")
    (directory / "site.toml").write_text(SITE_CONFIG + LIMITS)
    return ControlledPlant(alliance.binary, directory, copy.deepcopy(alliance.plants["west"]), server_type)
