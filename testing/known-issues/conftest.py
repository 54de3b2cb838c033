"""Gives every test under bugs/ a cluster, and marks all but the controls as expected to fail."""

import os
import tempfile
from pathlib import Path

import pytest
from rig import BugShows
from rig.cluster import Cluster
from rig.debezium import Debezium
from rig.kafka import Kafka

HERE = Path(__file__).parent
PORTS_PER_TEST = 100


def pytest_addoption(parser):
    parser.addoption("--launcher", type=Path, default=HERE.parents[1] / "dunlin", help="the build to test")
    parser.addoption("--port", type=int, default=25000, help=f"the first port. Each worker takes {PORTS_PER_TEST}")


def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.parent == HERE / "bugs" and "control" not in item.originalname:
            if item.get_closest_marker("race"):
                mark = pytest.mark.xfail(raises=BugShows, strict=False, reason="it rests on a race")
            else:
                reason = "once it passes, delete this test and its line in known-issues.md"
                mark = pytest.mark.xfail(raises=BugShows, reason=reason)
            item.add_marker(mark)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(call):
    """The summary says how each bug showed."""
    report = yield
    if report.skipped and hasattr(report, "wasxfail"):
        report.wasxfail = str(call.excinfo.value)
    return report


@pytest.fixture
def cluster(request):
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    port = request.config.getoption("port") + worker * PORTS_PER_TEST
    with tempfile.TemporaryDirectory(prefix="dunlin-") as folder:
        with Cluster(request.config.getoption("launcher").absolute(), Path(folder), port) as made:
            yield made


@pytest.fixture
def kafka(cluster):
    return Kafka(cluster)


@pytest.fixture
def debezium(kafka):
    return Debezium(kafka)
