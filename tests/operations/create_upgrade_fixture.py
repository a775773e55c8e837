"""Archives what a released binary stores. Arguments, with PYTHONPATH=.: BINARY tests/fixtures/NAME.tar.xz"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from deployment import SITES, TASK, Deployment

from tools.harness.cluster import wait_until

RELEASED_SITE_CONFIG = 'credentials_directory = "credentials"\ndata_directory = "data"\nlogs = ["logs"]\n'
RELEASED_SETTINGS = {
    "policy_widths": [16],
    "critic_widths": [16],
    "dynamics_widths": [16],
    "dynamics_step_count": 10,
    "critic_step_count": 10,
    "policy_step_count": 10,
    "probe_count": 64,
    "ablations": ["momentum"],
}


def add_released_sites(fleet):
    for name in SITES:
        fleet.prepare_site(name)
        (fleet.root / name / "site.toml").write_text(RELEASED_SITE_CONFIG)
        fleet.enrol_site(name).check_returncode()
        fleet.start_agent(name)


def wait_for_release(fleet, version):
    paths = [fleet.root / name / "data/released/release.json" for name in SITES]
    wait_until(
        lambda: all(path.exists() and json.loads(path.read_text())["version"] == version for path in paths),
        f"version {version} at every site",
    )


def run_nights(fleet):
    """Releases the versions 2, 5 and 9, holds one site, and leaves a run active with one pending upload."""
    (fleet.root / "task/task.toml").write_text(TASK.replace('log = "reference.csv"\n', ""))
    # A restarted node first calls its stored address, so this is one that no other test listens on.
    fleet.addresses["a"] = "127.0.86.59:27400"
    fleet.run_command("cluster", "create", "--task", "task", f"a={fleet.addresses['a']}")
    fleet.copy_node_directory("a")
    fleet.start_node("a", "--bootstrap")
    fleet.wait_for_nodes(1)
    add_released_sites(fleet)
    for round_count in [2, 3, 4]:
        version = fleet.complete_run(round_count)["released_version"]
        wait_for_release(fleet, version)
        fleet.run_command("versions", "export", version, f"version-{version}.onnx")
    window = ["03:00", "--finish-by", "03:01", "--time-zone", "UTC"]
    fleet.run_command("schedule", "set", *window, "--settings", json.dumps(fleet.settings))
    fleet.run_command("backup", "../backup", "--config", "coordinator.toml", machine="a")
    (fleet.root / "versions.json").write_text(json.dumps(fleet.run_command("versions", "list")))
    fleet.run_command("policy", "hold", machine=SITES[2])
    ledger = fleet.call_node("a", "/v1/ledger", "cluster/operator")[1]
    (fleet.root / "ledger.json").write_text(ledger)
    for name in SITES[1:]:
        fleet.stop_process(name)
    fleet.start_run(3)
    wait_until(lambda: fleet.get_site(SITES[0])["statistics"]["last_upload_round"] == 10, "a pending upload")


def write_archive(prepare_fleet):
    with tempfile.TemporaryDirectory() as directory:
        fleet = Deployment(Path(sys.argv[1]).resolve(), Path(directory))
        try:
            prepare_fleet(fleet)
        finally:
            # After SIGKILL, the next build must apply the log again.
            fleet.kill_processes()

        def clean_member(member):
            return (
                None if member.name.endswith(".log") else member.replace(uid=0, gid=0, uname="", gname="", deep=False)
            )

        with tarfile.open(sys.argv[2], "w:xz") as archive:
            archive.add(directory, ".", filter=clean_member)


if __name__ == "__main__":
    write_archive(run_nights)
