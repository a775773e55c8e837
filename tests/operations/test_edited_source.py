"""The engineer edits `[source]`."""

from deployment import SITE_CONFIG, create_rows, write_log

SOURCE = '[source]\ncommand = ["cat", "{}"]\n'


def test_site_trains_on_the_earlier_rows_until_the_edited_source_returns_any(cluster):
    def restart_agent(file_name):
        cluster.stop_process("north")
        (directory / "site.toml").write_text(SITE_CONFIG + SOURCE.format(file_name))
        cluster.start_agent("north")

    rows, directory = create_rows("north", 900), cluster.root / "north"
    write_log(directory / "export.csv", rows)
    write_log(directory / "logs/log.csv", rows[-300:])
    cluster.invite_site("north", SITE_CONFIG + SOURCE.format("export.csv"))
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    cluster.wait_for_health("north", "transition_count", lambda count: count == 899)

    restart_agent("other.csv")
    cluster.wait_for_health("north", "source_problem")
    cluster.complete_run()
    assert cluster.get_site("north")["health"]["transition_count"] == 899
    write_log(directory / "other.csv", rows[-500:])
    restart_agent("other.csv")
    cluster.wait_for_health("north", "transition_count", lambda count: count == 499)
