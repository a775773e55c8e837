"""Archives three replicas of a released binary, of which two have excluded the third.

PYTHONPATH=. python tests/operations/create_exclusion_fixture.py BINARY tests/fixtures/NAME.tar.xz
"""

import json

from create_upgrade_fixture import write_archive
from deployment import SITES


def exclude_replica(fleet):
    # A restarted node first calls its stored addresses, so these are ones that no other test listens on.
    addresses = [f"{name}=127.0.86.{index}:27400" for index, name in enumerate("abc", 59)]
    fleet.run_command("cluster", "create", "--task", "task", *addresses)
    for name in "abc":
        fleet.copy_node_directory(name)
        fleet.start_node(name, "--bootstrap")
    fleet.wait_for_nodes(3)
    for name in SITES:
        fleet.add_site(name)
    fleet.kill_process("c")
    fleet.complete_run()
    fleet.wait_for_exclusion("c")
    (fleet.root / "versions.json").write_text(json.dumps(fleet.run_command("versions", "list")))


if __name__ == "__main__":
    write_archive(exclude_replica)
