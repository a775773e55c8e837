"""A sensor outside `shared_columns` still protects the plant."""

import json
import shutil
import subprocess

import pytest
from alliance import SITE_CONFIG
from asyncua import ua
from controlled_plant import ControlledPlant
from deployment import write_log
from heating_plant import TASK, HeatingPlant
from servers import OpcUaServer

CONFIG = 'limits.customer.min = 62\nshared_columns = ["outdoor", "supply", "flow", "setpoint", "reward"]\n'
REASON = "customer is 61, below its minimum of 62"


class RemoteSensorServer(OpcUaServer):
    TYPES = OpcUaServer.TYPES | {"remote": ua.VariantType.Double}


@pytest.fixture(scope="module")
def released_directory(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("unshared")
    task = TASK.replace("max = 1.2 }", 'max = 1.2 }, { name = "customer", expression = "remote", min = 60 }')
    task += 'inputs = [{ name = "remote", min = 0, max = 150, optional = true }]\n'
    (directory / "task.toml").write_text(task)
    for name in "ac":
        rows = [row | {"remote": row["supply"] - 10} for row in HeatingPlant(name).generate_log(120)]
        write_log(directory / f"sites/{name}.csv", rows)
    (directory / "sites/c.toml").write_text(CONFIG + "meter_verified = true\n")
    arguments = ["local", directory, "--output", directory / "out", "--rounds=4", "--replicas=1"]
    subprocess.run([binary, *arguments], check=True)
    (directory / "released").mkdir()
    for path in ("task.toml", "out/sites/c/policy.onnx"):
        shutil.copy(directory / path, directory / "released")
    return directory / "released"


@pytest.fixture
def site_directory(released_directory, tmp_path):
    shutil.copytree(released_directory, tmp_path / "data/released")
    (tmp_path / "site.toml").write_text(SITE_CONFIG + CONFIG)
    return tmp_path


@pytest.mark.parametrize("is_live", [False, True])
def test_an_unshared_sensors_violation_stops_advice(binary, site_directory, is_live):
    def request_advice(remote):
        path = site_directory / "feed.csv"
        write_log(path, [row | {"remote": remote} for row in HeatingPlant("c").generate_log(1)])
        command = [binary, "advise", "--json", "--config", site_directory / "site.toml", "--live" if is_live else path]
        return [json.loads(line) for line in subprocess.check_output(command, input=path.read_bytes()).splitlines()]

    assert any(row["setpoints"] for row in request_advice(70))
    rows = request_advice(61)
    assert not any(row["setpoints"] for row in rows)
    assert any(REASON in row["reason"] for row in rows)


@pytest.mark.anyio
async def test_an_unshared_sensors_violation_returns_control_within_a_poll(binary, site_directory):
    async with ControlledPlant(binary, site_directory, HeatingPlant("c"), RemoteSensorServer) as site:
        site.config_edits["[control.read]"] = f"[control.read]\nremote = {site.server.format_point('remote')}"
        await site.server.set_value("remote", 70.0)
        site.start_control()
        await site.advance_until_active()
        await site.server.set_value("remote", 61.0)
        await site.wait_for_poll()
        assert not site.outputs["write_active"] and REASON in site.read_output()
