"""Commands whose credentials directory is read-only."""

import json
import re
import shutil
import subprocess

from blake3 import blake3
from deployment import DROP_CAPABILITIES
from test_recovery import create_backup


def test_status_works_with_read_only_credentials_that_lack_a_node(cluster):
    directory = cluster.root / "cluster/operator"
    path = directory / "replicas.toml"
    path.write_text(re.sub(r"\[.*\]", f'["{cluster.addresses["a"]}"]', path.read_text(), flags=re.DOTALL))
    directory.chmod(0o500)
    command = [*DROP_CAPABILITIES, cluster.binary, "nodes", "list", "--json"]
    result = subprocess.run(command, cwd=cluster.root, capture_output=True, text=True, check=False)
    directory.chmod(0o700)
    assert result.returncode == 0 and len(json.loads(result.stdout)) == 3, result.stderr


def test_backup_uses_the_renewed_certificate_beside_read_only_credentials(cluster):
    # The overlay is what a renewal writes if `directory` is read-only.
    directory, obsolete_text = cluster.root / "b/credentials", b"an expired certificate"
    overlay = cluster.root / f"b/data/credential-updates/certificate.pem-{blake3(obsolete_text).hexdigest()[:16]}"
    # A running node renames its temporary files.
    shutil.copytree(directory, overlay, ignore=shutil.ignore_patterns(".tmp*"))
    (directory / "certificate.pem").write_bytes(obsolete_text)
    create_backup(cluster)
