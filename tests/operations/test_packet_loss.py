"""A path MTU black hole: packets above the least MTU of IPv6 are dropped, and no sender is told."""

import os
import subprocess

import pytest
from deployment import SITES

# A token bucket drops every frame that is larger than the bucket. An Ethernet header has 14 bytes.
NAMESPACE_SCRIPT = f"""
ip link set lo up mtu 1500
tc qdisc add dev lo root tbf rate 1gbit burst {1280 + 14} limit 10mb
echo ready
exec cat
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_night_completes_while_every_link_loses_large_packets(deployment):
    command = ["unshare", "--net", "sh", "-ec", NAMESPACE_SCRIPT]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as namespace:
        assert namespace.stdout.readline() == "ready\n"
        wrapper = deployment.root / "pessimist"
        wrapper.write_text(f'#!/bin/sh\nexec nsenter --net=/proc/{namespace.pid}/ns/net "{deployment.binary}" "$@"\n')
        wrapper.chmod(0o755)
        deployment.binary = wrapper
        deployment.start_cluster()
        for name in SITES:
            deployment.add_site(name)
        deployment.complete_run()
        version = deployment.run_command("releases", "list")[0]["version"]
        for name in SITES:
            deployment.wait_for_policy(name, version)
