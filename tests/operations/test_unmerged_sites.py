"""`runs show` names the sites that a run has not merged."""


def test_site_without_a_merged_upload_is_named(fleet):
    fleet.stop_process("west")
    fleet.complete_run()
    assert fleet.run_command("runs", "show", 1)["unmerged_sites"] == ["west"]
    assert "Not merged: west\n" in fleet.run_process("runs", "show", 1).stdout
