"""Other users can read nothing below a node's data directory."""

import os
import stat


def test_data_directory_is_private_also_if_an_earlier_release_wrote_it(deployment):
    previous_umask = os.umask(0o022)
    try:
        deployment.start_cluster(names="a")
    finally:
        os.umask(previous_umask)
    directory = deployment.root / "a/data"
    deployment.run_command("tasks", "list")
    deployment.stop_process("a")

    def list_readable_paths():
        paths = [directory, *(path for path in directory.rglob("*") if path.is_file())]
        return [path for path in paths if stat.S_IMODE(path.stat().st_mode) & 0o077]

    assert list_readable_paths() == []
    directory.chmod(0o755)
    (directory / "consensus/log.redb").chmod(0o644)
    deployment.start_node("a")
    deployment.wait_for_nodes(1)
    deployment.stop_process("a")
    assert list_readable_paths() == []
