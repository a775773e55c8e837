"""A replica whose fsync works, but slowly."""

import subprocess
from pathlib import Path

from deployment import SITES, Deployment

from tools.harness.cluster import wait_until

LIBRARY_SOURCE = Path(__file__).parents[2] / "tools/fault_test/failing_fsync.c"


def test_leader_with_a_slow_disk_gives_up_the_leadership_and_its_sites(deployment: Deployment) -> None:
    library_path = deployment.root / "failing_fsync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, LIBRARY_SOURCE], check=True)
    deployment.environments = {name: {"LD_PRELOAD": str(library_path)} for name in "abc"}
    deployment.start_cluster()
    for name in SITES:
        deployment.add_site(name)
    deployment.start_run(10_000)
    deployment.wait_for_rounds(1)
    slow_name = deployment.wait_for_leader()
    delay_path = deployment.root / slow_name / "fsync-delay"
    delay_path.write_bytes(bytes(2000))
    assert "on a majority of the replicas" in deployment.wait_for_problem(slow_name, "disk_slow")

    def has_other_leader() -> bool:
        # `status` fails during an election that the slow disk prolongs.
        nodes = deployment.run_command("nodes", "list")
        return any(node["is_confirmed_leader"] and node["member"]["name"] != slow_name for node in nodes)

    wait_until(has_other_leader, "another leader")

    def is_avoided() -> bool:
        """Whether the node receives no upload during five rounds."""

        def read_received_bytes() -> list[str]:
            lines = deployment.call_node(slow_name, "/metrics")[1].splitlines()
            return [line for line in lines if line.startswith("pessimist_upload_received_bytes_total")]

        [before] = read_received_bytes()
        deployment.wait_for_rounds(5)
        return read_received_bytes() == [before]

    wait_until(is_avoided, f"rounds without uploads to {slow_name}")
    assert deployment.run_command("runs", "list")[0]["refused_count"] == 0
    delay_path.unlink()
    wait_until(lambda: "disk_slow" not in deployment.call_node(slow_name, "/v1/health")[1], "a fast disk")
