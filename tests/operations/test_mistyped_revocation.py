"""A revocation whose role or name no issued key has."""


def test_revocation_of_an_unknown_key_lists_the_known_ones(deployment):
    def revoke_key(role, name):
        result = deployment.run_process("keys", "revoke", role, name)
        assert result.returncode == 0, result.stderr
        return result.stderr

    deployment.start_cluster(names="a")
    deployment.run_command("cluster", "issue", "alice", "--role", "viewer", "--credentials", "alice")
    deployment.run_command("cluster", "issue", "second", "--credentials", "cluster/operator")
    for role, name in [("viewer", "alise"), ("operator", "alice"), ("node", "z")]:
        message = revoke_key(role, name)
        assert f"no key of {role} {name} is known" in message and "viewer alice" in message
    for role, name in [("viewer", "alice"), ("operator", "operator"), ("monitor", "monitor")]:
        assert "no key" not in revoke_key(role, name)
