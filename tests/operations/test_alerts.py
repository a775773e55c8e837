"""Checks deploy/alerts.yml and the scrape configuration of docs/monitoring.md with Prometheus itself."""

import json
import re
import shutil
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from tools.harness.cluster import find_free_address, wait_until

REPOSITORY = Path(__file__).resolve().parents[2]
ALERTS = REPOSITORY / "deploy/alerts.yml"

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs the prometheus package")


def query_labels(address, expression, label):
    """Returns the values of `label` in the result of `expression`, or none while Prometheus starts."""
    url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return {series["metric"][label] for series in json.load(response)["data"]["result"]}
    except OSError:
        return set()


def test_each_alert_fires_only_on_its_fault():
    cases = Path(__file__).with_name("alert_cases.yml")
    assert all(name in cases.read_text() for name in re.findall(r"- alert: (\w+)", ALERTS.read_text()))
    subprocess.run(["promtool", "test", "rules", cases], check=True)


def test_prometheus_scrapes_every_metric_of_the_alerts_and_sees_a_stopped_replica(fleet):
    fleet.complete_run()
    fleet.run_command("schedule", "set", "02:00", "--time-zone", "UTC")
    config = re.search(r"```yaml\n(.*?)```", (REPOSITORY / "docs/monitoring.md").read_text(), re.DOTALL)[1]
    for name, address in fleet.addresses.items():
        config = config.replace(f"replica-{name}.example.org:7400", address)
    shutil.copy(ALERTS, fleet.root / "cluster")
    (fleet.root / "cluster/prometheus.yml").write_text(config)
    address = find_free_address()
    # Debian's default storage path would keep the series of earlier tests.
    options = f"--web.listen-address={address}", "--config.file=prometheus.yml", "--storage.tsdb.path=series"
    fleet.start_process("cluster", *options, binary="prometheus")

    expected_names = set(re.findall(r"pessimist_\w+", ALERTS.read_text()))
    wait_until(lambda: expected_names <= query_labels(address, '{job="pessimist"}', "__name__"), expected_names)
    fleet.stop_process("c")
    down_alerts = 'ALERTS{alertname="PessimistNodeDown"}'
    wait_until(lambda: query_labels(address, down_alerts, "instance") == {fleet.addresses["c"]}, down_alerts)
    assert query_labels(address, "ALERTS", "alertname") <= {"PessimistNodeDown", "PessimistLowDisk"}
