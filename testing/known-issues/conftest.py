"""Gives every test a cluster. But for the controls, those under bugs/ must fail, and those under fixed/ run in CI."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest
from rig import BugShows
from rig.cluster import Cluster
from rig.debezium import Debezium
from rig.jvm import ROOT
from rig.kafka import Kafka

HERE = Path(__file__).parent
PORTS_PER_TEST = 100


def pytest_addoption(parser):
    parser.addoption("--launcher", type=Path, default=ROOT / "dunlin", help="the build to test")
    parser.addoption("--port", type=int, default=25000, help=f"the first port. Each worker takes {PORTS_PER_TEST}")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if "control" in item.originalname:
            continue
        if item.path.parent == HERE / "fixed" and not any(map(item.get_closest_marker, ("race", "heavy"))):
            item.add_marker(pytest.mark.quick)
        if item.path.parent == HERE / "bugs":
            if item.get_closest_marker("race"):
                mark = pytest.mark.xfail(raises=BugShows, strict=False, reason="it rests on a race")
            else:
                reason = "once it passes, delete this test and its line in known-issues.md"
                mark = pytest.mark.xfail(raises=BugShows, reason=reason)
            item.add_marker(mark)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """The summary says how each bug showed. A test that fails leaves its logs in .build/.failed/."""
    report = yield
    if report.failed and (cluster := item.funcargs.get("cluster")):
        kept = ROOT / ".build/.failed" / f"{item.path.stem}.{item.name}"
        kept.mkdir(parents=True, exist_ok=True)
        for log in cluster.folder.glob("*.log"):
            report.sections.append((f"the end of {shutil.copy(log, kept)}", log.read_text(errors="replace")[-8000:]))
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
