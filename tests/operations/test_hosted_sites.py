"""One process that hosts several sites."""

import json
import os
import shutil

from deployment import SITES
from test_several_tasks import CHILLER, add_chiller_site, add_chiller_task

from tools.harness.cluster import wait_until
from tools.harness.https import TIMEOUT_SECONDS

REVOKED_EXIT_STATUS = 77


def start_host(cluster, names, *options):
    (cluster.root / "host").mkdir(exist_ok=True)
    cluster.start_process("host", "site", "--config", *(f"../{name}/site.toml" for name in names), *options)


def enrol_sites(cluster, names):
    for name in names:
        cluster.prepare_site(name)
        assert cluster.enrol_site(name).returncode == 0


def test_sites_that_hang_or_cannot_start_stop_no_other(cluster):
    enrol_sites(cluster, [*SITES, "hanging", "invalid"])
    shutil.rmtree(cluster.root / "hanging/logs")
    os.mkfifo(cluster.root / "hanging/logs")
    config_path = cluster.root / "invalid/site.toml"
    config_text = config_path.read_text()
    config_path.write_text("logs = 1")
    start_host(cluster, ["hanging", "invalid", *SITES], "--jobs", "1")
    version = cluster.complete_run(2)["best"]["version"]
    for name in SITES:
        cluster.wait_for_policy(name, version)
        assert f"[{name}] " in cluster.read_output("host")
    wait_until(lambda: "invalid ../invalid/site.toml" in cluster.read_output("host"), "the config's error")

    config_path.write_text(config_text)
    cluster.wait_for_health("invalid", "transition_count")


def test_one_process_serves_sites_of_two_tasks(cluster):
    add_chiller_task(cluster)
    add_chiller_site(cluster, "cold")
    cluster.stop_process("cold")
    enrol_sites(cluster, ["north"])
    cluster.start_run(2)
    cluster.start_run(3, *CHILLER)
    start_host(cluster, ["north", "cold"], "--jobs", "1")
    cluster.wait_for_policy("north", 2)
    cluster.wait_for_policy("cold", 3)


def test_hosted_site_restarts_alone_and_the_host_ends_when_all_are_revoked(cluster):
    names = SITES[:2]
    enrol_sites(cluster, names)
    start_host(cluster, names, "--log-format", "json")

    def count_lines(name, text):
        lines = cluster.read_output("host").split("\n")[:-1]
        return sum(json.loads(line).get("site") == name for line in lines if text in line)

    wait_until(lambda: all(count_lines(name, "connected to the cluster") for name in names), "both connections")
    enrol_sites(cluster, ["north"])
    wait_until(lambda: count_lines("north", '"starting"') == 2, "the restart of north")
    cluster.complete_run(1)
    assert count_lines("south", '"starting"') == 1

    cluster.run_command("sites", "revoke", "south")
    wait_until(lambda: count_lines("south", "the cluster refuses this site"), "the refusal of south")
    cluster.complete_run(1)
    cluster.run_command("sites", "revoke", "north")
    assert cluster.processes["host"].wait(TIMEOUT_SECONDS) == REVOKED_EXIT_STATUS


def test_hung_source_delays_no_restart_and_configs_of_one_name_get_their_own_logs(cluster):
    enrol_sites(cluster, ["north", "south"])
    with (cluster.root / "north/site.toml").open("a") as file:
        file.write('[source]\ncommand = ["sh", "-c", "echo >> fetches; exec sleep 900"]\ntimeout_seconds = 900\n')
    shutil.copy(cluster.root / "north/site.toml", cluster.root / "north/agent.toml")
    shutil.copy(cluster.root / "south/site.toml", cluster.root / "south/agent.toml")
    (cluster.root / "host").mkdir()
    configs = ["../north/agent.toml", "../south/agent.toml"]
    cluster.start_process("host", "site", "--config", *configs, "--log-directory", "logs")
    wait_until((cluster.root / "north/fetches").exists, "the first fetch")
    enrol_sites(cluster, ["north"])
    wait_until(lambda: (cluster.root / "north/fetches").read_text() == "\n\n", "the fetch of the restarted agent")
    wait_until((cluster.root / "host/logs/south_agent.log").exists, "the log of south")
    assert "site=north" in (cluster.root / "host/logs/north_agent.log").read_text()
