import os
import tempfile
from pathlib import Path

import dunlin
import pytest
from rig.cluster import Cluster

LAUNCHER = Path(os.environ.get("DUNLIN_LAUNCHER", Path(__file__).parents[3] / "dunlin"))
FIRST_PORT = 27000


@pytest.fixture(scope="session")
def nodes():
    """Four nodes, so that writes go on without one."""
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    with tempfile.TemporaryDirectory(prefix="dunlin-") as folder:
        with Cluster(LAUNCHER, Path(folder), FIRST_PORT + 10 * worker) as cluster:
            cluster.found(4, heap="384m")
            yield cluster


@pytest.fixture
def login(nodes, request):
    """Each test has a schema of its own."""
    nodes.await_whole()
    schema = f"s{abs(hash(request.node.name))}"
    nodes.must(f"CREATE SCHEMA {schema}", f"CREATE TABLE {schema}.marks (n INT)")
    ports = ",".join(str(nodes.port + node) for node in range(4))
    hosts = ",".join(["127.0.0.1"] * 4)
    return {"host": hosts, "port": ports, "user": "admin", "options": f"-c search_path={schema}"}


@pytest.fixture
def db(login):
    with dunlin.Client(**login, deadline=120) as client:
        yield client
