"""What the scripts share that have a released build write folders. Importing it makes `rig` importable."""

import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[8] / "testing/known-issues"))

from rig import until  # noqa: E402
from rig.cluster import Cluster  # noqa: E402

NO_CHECKPOINTS = ("--checkpoint-millis", "3600000")
TWO_CHECKPOINTS_SECONDS = 10


@contextmanager
def cluster_of(launcher, port):
    with tempfile.TemporaryDirectory() as scratch, Cluster(launcher, Path(scratch), port) as cluster:
        yield cluster


def psql(cluster, *statements):
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1", "-p", str(cluster.port), "-U", "admin"]
    command += [part for statement in statements for part in ("-c", statement)]
    return subprocess.run(command, capture_output=True, text=True)


def run_script(cluster, script, *settings):
    for line in script.read_text().splitlines():
        if line and not line.startswith("--"):
            result = psql(cluster, *settings, line.removeprefix("!"))
            assert bool(result.returncode) == line.startswith("!"), f"{line}: {result.stderr}"


def await_true(cluster, query):
    assert until(lambda: cluster.ask(query).rows == [(True,)], 120), query


def kill_all(cluster):
    nodes = list(cluster.processes)
    cluster.pause(*nodes)
    cluster.kill(*nodes, how=signal.SIGKILL)


def restart(cluster, *options):
    nodes = list(cluster.processes)
    kill_all(cluster)
    cluster.options = options
    cluster.start(*nodes)
    cluster.await_whole()


def answers_to(cluster, queries):
    """As `psql -At` prints them."""
    text = ""
    for query in queries:
        result = psql(cluster, "SET TIME ZONE 'UTC'", query)
        assert not result.returncode, f"{query}: {result.stderr}"
        text += f"# {query}\n{result.stdout}"
    return text


def save(archive, cluster):
    with tempfile.TemporaryDirectory() as scratch:
        for folder in cluster.folder.glob("node-?"):
            shutil.copytree(folder, Path(scratch, folder.name), ignore=shutil.ignore_patterns("ballast", "cold"))
        shutil.make_archive(archive, "zip", scratch)
