"""A site's backup keeps the names that an exporter has written in another encoding than UTF-8."""

import os


def test_names_that_differ_only_in_a_latin_1_letter_are_restored(cluster):
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    names = {b"m\xe5ler.txt", b"m\xf8ler.txt", "måler.txt".encode()}
    for name in names:
        (cluster.root / "north/logs" / os.fsdecode(name)).write_bytes(name)
    for _ in range(2):
        cluster.run_command("backup", "../backup", "--config", "site.toml", machine="north")
    (cluster.root / "copy").mkdir()
    cluster.run_command("restore", "backup", "--config", "copy/site.toml")
    restored = {os.fsencode(path.name): path.read_bytes() for path in (cluster.root / "copy/logs").glob("*.txt")}
    assert restored == {name: name for name in names}
