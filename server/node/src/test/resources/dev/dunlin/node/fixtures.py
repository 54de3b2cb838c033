"""What the scripts share that have a released build write folders. Importing it makes `rig` importable."""

import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import closing, contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[8] / "testing/known-issues"))

from rig import spawn, until  # noqa: E402
from rig.cluster import Cluster  # noqa: E402

NO_CHECKPOINTS = ("--checkpoint-millis", "3600000")
TWO_CHECKPOINTS_SECONDS = 10
ENDLESS_BUILDS = ("--build-slices", "100000")
RELATIONS = """
    SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN ('saved', 'logged')
    UNION SELECT schemaname || '.' || viewname FROM pg_views WHERE schemaname IN ('saved', 'logged')
    UNION SELECT schemaname || '.' || matviewname FROM pg_matviews ORDER BY 1"""
CATALOG = ["TABLE dunlin.grants", "SELECT name FROM dunlin.users", "SELECT schemaname, indexname FROM pg_indexes"]
CATALOG += [f"SELECT name FROM dunlin.{kind}" for kind in ("sinks", "subscriptions")]
CATALOG += ["SELECT name, relation, format, next_offset FROM dunlin.sources"]


@contextmanager
def cluster_of(launcher, port):
    with tempfile.TemporaryDirectory() as scratch, Cluster(launcher, Path(scratch), port) as cluster:
        yield cluster


def psql(cluster, *statements):
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1", "-p", str(cluster.port), "-U", "admin"]
    command += [part for statement in statements for part in ("-c", statement)]
    return subprocess.run(command, capture_output=True, text=True)


def run_script(cluster, script, *settings):
    run_lines(cluster, script.read_text(), *settings)


def run_lines(cluster, text, *settings):
    for line in text.splitlines():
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


def answers_to_schemas(cluster):
    names = [name for (name,) in cluster.must(RELATIONS)] + ["followed_saved", "followed_logged"]
    return answers_to(cluster, [*(f"TABLE {name}" for name in names), *CATALOG])


def send_named_writes(cluster, schema):
    """The tests repeat these."""
    with closing(cluster.session()) as session:
        session.must(f"SET write_id = '{schema}:1'", f"INSERT INTO {schema}.cases (note) VALUES ('named') RETURNING id")
        session.must("BEGIN", f"SET write_id = '{schema}:2'", f"UPDATE {schema}.wide SET n = n + 1")
        session.must(f"INSERT INTO {schema}.archive VALUES (9, 9)", "COMMIT")


def add_connectors(kafka, postgres, schema, bad_key):
    cluster = kafka.cluster
    kafka.create(schema, partitions=2)
    kafka.create(f"{schema}_out")
    for key, partition, amount in [(1, 0, 10), (2, 1, 20), (1, 0, 11), (bad_key, 1, "bad")]:
        kafka.send(schema, {"id": key}, {"id": key, "sum": {"cents": amount}}, partition)
    brokers = f"brokers = '{kafka.address}'"
    database = f"database = '127.0.0.1:{postgres.port}/postgres', database_username = 'postgres'"
    postgres.session.must(f"CREATE TABLE followed_{schema} (id INT PRIMARY KEY, note TEXT)")
    postgres.session.must(f"INSERT INTO followed_{schema} VALUES (1, 'copied')")
    postgres.session.must(f"CREATE PUBLICATION {schema} FOR TABLE followed_{schema} WITH (publish_via_partition_root)")
    login = f"host=127.0.0.1 port={postgres.port} dbname=postgres user=postgres"
    cluster.must(
        f"CREATE TABLE {schema}.fed (id INT PRIMARY KEY, cents INT)",
        f"CREATE SOURCE {schema}_in INTO {schema}.fed WITH ({brokers}, topic = '{schema}', paths = 'cents:sum.cents')",
        f"CREATE SINK {schema}_topic FROM {schema}.by_card WITH ({brokers}, topic = '{schema}_out')",
        f"CREATE SINK {schema}_table FROM {schema}.wide WITH ({database}, database_table = 'copy_{schema}')",
        f"CREATE SUBSCRIPTION {schema}_followed CONNECTION '{login}' PUBLICATION {schema}",
    )
    await_true(cluster, f"SELECT count(*) = 1 FROM followed_{schema}")
    postgres.session.must(f"INSERT INTO followed_{schema} VALUES (2, 'streamed')")
    await_true(cluster, f"SELECT count(*) = 2 FROM followed_{schema}")
    await_true(cluster, f"SELECT sum(next_offset) = 4 FROM dunlin.sources WHERE name = '{schema}_in'")


def leave_unfinished(cluster, *options):
    """All nodes are killed while a transaction is open, and commits, a migration and an index wait for backfills."""
    tables = ["viewed", "replaced", "widened", "indexed"]
    waiting = [
        "INSERT INTO viewed VALUES (0, 0); CREATE MATERIALIZED VIEW uncommitted AS SELECT sum(k) FROM viewed",
        "DELETE FROM replaced WHERE id = 1; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(id) n FROM replaced",
        "ALTER TABLE widened ALTER k TYPE BIGINT",
        "CREATE INDEX by_k ON indexed (k)",
    ]
    cluster.found(3, *options, heap="600m")
    for table in tables:
        cluster.must(f"CREATE TABLE {table} (id INT PRIMARY KEY, k INT)")
    cluster.must("CREATE MATERIALIZED VIEW total AS SELECT sum(k) AS n FROM replaced")
    cluster.must("CREATE MATERIALIZED VIEW highest AS SELECT max(k) AS k FROM widened")
    for table in tables:
        cluster.must(f"INSERT INTO {table} SELECT i, i % 1000 FROM generate_series(1, 6000) i")
    time.sleep(TWO_CHECKPOINTS_SECONDS)
    restart(cluster, *options, *ENDLESS_BUILDS, *NO_CHECKPOINTS)
    with closing(cluster.session()) as session:
        session.must("BEGIN", "CREATE TABLE unseen (id INT)", "INSERT INTO unseen VALUES (1)")
        answers = [spawn(cluster.ask, request) for request in waiting]
        time.sleep(5)
        assert not any(answer.done() for answer in answers), [a.result() for a in answers if a.done()]
        kill_all(cluster)


def save(archive, cluster):
    with tempfile.TemporaryDirectory() as scratch:
        for folder in cluster.folder.glob("node-?"):
            shutil.copytree(folder, Path(scratch, folder.name), ignore=shutil.ignore_patterns("ballast", "cold"))
        shutil.make_archive(archive, "zip", scratch)
