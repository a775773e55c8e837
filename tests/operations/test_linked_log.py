"""A log that is a link, in a log directory that is also the task's."""

from deployment import SITE_CONFIG, create_rows, write_log


def test_bundle_omits_a_linked_log_whose_target_has_no_extension(cluster):
    write_log(cluster.root / "cache/3f9a0c", create_rows("north"))
    (cluster.root / "task/north.csv").symlink_to("../cache/3f9a0c")
    (cluster.root / "task/site.toml").write_text(SITE_CONFIG.replace('["logs"]', '["."]'))
    (cluster.root / "task/check.sh").write_text("echo 2.0\n")
    cluster.run_command("tasks", "propose", "task")
    cluster.run_command("tasks", "export", "export", "--proposed")
    assert not (cluster.root / "export/north.csv").exists()
