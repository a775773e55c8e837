import pytest
from deployment import SITES, Deployment


@pytest.fixture
def deployment(binary, tmp_path):
    deployment = Deployment(binary, tmp_path)
    yield deployment
    deployment.kill_processes()
    for path in sorted(tmp_path.glob("*.log")):
        print(f"--- {path.name}", *path.read_text().splitlines()[-30:], sep="\n")


@pytest.fixture
def cluster(deployment):
    """Three replicas and no site."""
    deployment.start_cluster()
    return deployment


@pytest.fixture
def fleet(cluster):
    """Three replicas and three sites."""
    for name in SITES:
        cluster.add_site(name)
    return cluster
