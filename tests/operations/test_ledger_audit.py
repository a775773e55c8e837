"""The audit compares the replicas' whole ledgers."""

import json
import shutil

import pytest
from intermediaries import Relay
from test_worker_after_recovery import add_worker


@pytest.mark.parametrize("name", ["c", "w"])
def test_audit_fails_if_one_table_of_a_replica_or_worker_differs(cluster, name):
    if name == "w":
        add_worker(cluster)
    # The import of the task is the last entry.
    cluster.run_command("tasks", "show")
    credentials = shutil.copytree(cluster.root / "cluster/operator", cluster.root / "auditor")
    with Relay(cluster, credentials) as relay:

        def alter_reply(path, body):
            if path == "/v1/ledger-digest":
                digest = json.loads(body)
                return json.dumps(digest | {"tables": digest["tables"] | {"50": 64 * "0"}}).encode()
            return body.replace(cluster.addresses[name].encode(), relay.address.encode())

        relay.alter_reply = alter_reply
        (credentials / "replicas.toml").write_text(f'format_version = 1\naddresses = ["{relay.address}"]\n')
        result = cluster.run_process("audit", "--credentials", "auditor")
    assert result.returncode == 1 and f"replicas a and {name} differ at log index" in result.stdout, result.stdout
