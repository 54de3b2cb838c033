#!/usr/bin/python3
"""Has the release of format 7 write the folders that Format7Test opens. The folders must never change.

usage: make.py LAUNCHER_OF_5074c773

It needs psql, and what `./dunlin known-issues` prepares.
"""

import shutil
import sys
import time
from contextlib import closing
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from fixtures import (  # noqa: E402
    NO_CHECKPOINTS,
    TWO_CHECKPOINTS_SECONDS,
    answers_to,
    await_true,
    cluster_of,
    kill_all,
    restart,
    run_script,
    save,
)
from rig import spawn  # noqa: E402
from rig.kafka import Kafka  # noqa: E402
from rig.postgres import Postgres  # noqa: E402

PORT = 24481
FORMAT_6_PORT = 24461
SINKS_PORT = 21481
WINDOW_PORT = 11481
OPTIONS = ("--shards-per-node", "3", "--remember-writes", "87600h")
ENDLESS_BUILDS = ("--build-slices", "100000")
RELATIONS = """
    SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN ('saved', 'logged')
    UNION SELECT schemaname || '.' || viewname FROM pg_views WHERE schemaname IN ('saved', 'logged')
    UNION SELECT schemaname || '.' || matviewname FROM pg_matviews ORDER BY 1"""
CATALOG = ["TABLE dunlin.grants", "SELECT name FROM dunlin.users", "SELECT schemaname, indexname FROM pg_indexes"]
CATALOG += [f"SELECT name FROM dunlin.{kind}" for kind in ("sinks", "subscriptions")]
CATALOG += ["SELECT name, relation, format, next_offset FROM dunlin.sources"]


def send_named_writes(cluster, schema):
    """Format7Test repeats these."""
    with closing(cluster.session()) as session:
        session.must(f"SET write_id = '{schema}:1'", f"INSERT INTO {schema}.cases (note) VALUES ('named') RETURNING id")
        session.must("BEGIN", f"SET write_id = '{schema}:2'", f"UPDATE {schema}.wide SET n = n + 1")
        session.must(f"INSERT INTO {schema}.archive VALUES (9, 9)", "COMMIT")


def overwrite_by_a_numbered_post(cluster, schema):
    """Later releases refuse this."""
    cluster.must(f"CREATE TABLE {schema}.notes (id SERIAL PRIMARY KEY, note TEXT)")
    cluster.must(f"INSERT INTO {schema}.notes VALUES (1, 'loaded')")
    assert cluster.http(f"/v1/tables/notes/rows?search_path={schema}", '{"note": "posted"}\n')[0] == 200


def add_connectors(kafka, postgres, schema):
    cluster = kafka.cluster
    kafka.create(schema, partitions=2)
    kafka.create(f"{schema}_out")
    for key, partition, amount in [(1, 0, 10), (2, 1, 20), (1, 0, 11), (2, 1, "bad")]:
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


def fill(kafka, postgres, schema):
    cluster = kafka.cluster
    cluster.must(f"CREATE SCHEMA {schema}", f"GRANT USAGE ON SCHEMA {schema} TO ann")
    run_script(cluster, HERE / "each-schema.sql", f"SET search_path = {schema}", "SET TIME ZONE 'UTC'")
    send_named_writes(cluster, schema)
    overwrite_by_a_numbered_post(cluster, schema)
    add_connectors(kafka, postgres, schema)
    await_true(cluster, f"SELECT count(*) = 7 FROM {schema}.orders")
    await_true(cluster, f"SELECT count(*) = 40 FROM {schema}.payments")


def make_every_kind(launcher):
    with cluster_of(launcher, PORT) as cluster:
        kafka, postgres = Kafka(cluster), Postgres(cluster)
        cluster.found(3, *OPTIONS, heap="600m")
        cluster.must("CREATE USER ann PASSWORD 'only for this fixture'")
        fill(kafka, postgres, "saved")
        time.sleep(TWO_CHECKPOINTS_SECONDS)
        restart(cluster, *OPTIONS, *NO_CHECKPOINTS)
        fill(kafka, postgres, "logged")
        names = [name for (name,) in cluster.must(RELATIONS)] + ["followed_saved", "followed_logged"]
        (HERE / "every-kind.txt").write_text(answers_to(cluster, [*(f"TABLE {name}" for name in names), *CATALOG]))
        kill_all(cluster)
        save(HERE / "every-kind", cluster)


def make_unfinished(launcher):
    """All nodes are killed while a transaction is open, and commits, a migration and an index wait for backfills."""
    tables = ["viewed", "replaced", "widened", "indexed"]
    waiting = [
        "INSERT INTO viewed VALUES (0, 0); CREATE MATERIALIZED VIEW uncommitted AS SELECT sum(k) FROM viewed",
        "DELETE FROM replaced WHERE id = 1; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(id) n FROM replaced",
        "ALTER TABLE widened ALTER k TYPE BIGINT",
        "CREATE INDEX by_k ON indexed (k)",
    ]
    with cluster_of(launcher, PORT) as cluster:
        cluster.found(3, *OPTIONS, heap="600m")
        for table in tables:
            cluster.must(f"CREATE TABLE {table} (id INT PRIMARY KEY, k INT)")
        cluster.must("CREATE MATERIALIZED VIEW total AS SELECT sum(k) AS n FROM replaced")
        cluster.must("CREATE MATERIALIZED VIEW highest AS SELECT max(k) AS k FROM widened")
        for table in tables:
            cluster.must(f"INSERT INTO {table} SELECT i, i % 1000 FROM generate_series(1, 6000) i")
        time.sleep(TWO_CHECKPOINTS_SECONDS)
        restart(cluster, *OPTIONS, *ENDLESS_BUILDS, *NO_CHECKPOINTS)
        with closing(cluster.session()) as session:
            session.must("BEGIN", "CREATE TABLE unseen (id INT)", "INSERT INTO unseen VALUES (1)")
            answers = [spawn(cluster.ask, request) for request in waiting]
            time.sleep(5)
            assert not any(answer.done() for answer in answers), [a.result() for a in answers if a.done()]
            kill_all(cluster)
        save(HERE / "unfinished", cluster)


def make_upgraded(launcher):
    """The folders of format 6, as this release leaves them with no checkpoint. Their answers stay the same."""
    with cluster_of(launcher, FORMAT_6_PORT) as cluster:
        shutil.unpack_archive(HERE.parent / "format-6" / "every-kind.zip", cluster.folder)
        cluster.is_ordered, cluster.heap = True, "600m"
        cluster.options = (*OPTIONS, *NO_CHECKPOINTS)
        cluster.start(0, 1, 2, 3)
        cluster.await_whole()
        cluster.must("TABLE building")
        kill_all(cluster)
        save(HERE / "from-format-6", cluster)


def make_sinks(launcher):
    """UpgradedSinksTest opens these. Nothing listens at the URL yet, so the sink that has a change stalls."""
    with cluster_of(launcher, SINKS_PORT) as cluster:
        cluster.found(3, *OPTIONS)
        cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE MATERIALIZED VIEW alerts AS TABLE t")
        options = f"url = 'http://{cluster.address(3)}/', snapshot = 'false'"
        cluster.must(f"CREATE SINK behind FROM alerts WITH ({options})")
        cluster.must(f"CREATE SINK resting FROM alerts WITH ({options}, paused = 'true')")
        cluster.must("INSERT INTO t VALUES (1)", f"CREATE SINK level FROM alerts WITH ({options})")
        await_true(cluster, "SELECT string_agg(state, ' ' ORDER BY name) = 'stalled running paused' FROM dunlin.sinks")
        kill_all(cluster)
        save(HERE / "sinks", cluster)


def make_left_window(launcher):
    """The horizon stands early in a window of ten years, which has left its view. The table has its later rows."""
    with cluster_of(launcher, WINDOW_PORT) as cluster:
        cluster.found(3, *OPTIONS)
        decade = "date_bin('3650 days', at, timestamptz '1966-01-01')"
        cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMPTZ)")
        cluster.must(f"CREATE MATERIALIZED VIEW decades AS SELECT {decade}, count(*) FROM pay GROUP BY 1")
        cluster.must("INSERT INTO pay VALUES (1, '1966-02-01'), (2, '1975-12-01')")
        cluster.must("INSERT INTO pay SELECT i, '2020-01-01' FROM generate_series(3, 5) i")
        cluster.must("ALTER TABLE pay SET (event_time = 'at', retention = '60 years')")
        await_true(cluster, "SELECT count(*) = 4 FROM pay")
        assert cluster.must("SELECT count FROM decades") == [(3,)]
        kill_all(cluster)
        save(HERE / "left-window", cluster)


def main(launcher):
    makers = {"every-kind": make_every_kind, "unfinished": make_unfinished, "from-format-6": make_upgraded}
    makers["sinks"] = make_sinks
    makers["left-window"] = make_left_window
    for name, make in makers.items():
        if not (HERE / f"{name}.zip").exists():
            make(launcher)


if __name__ == "__main__":
    main(*sys.argv[1:])
