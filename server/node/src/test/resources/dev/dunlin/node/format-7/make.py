#!/usr/bin/python3
"""Has the release of format 7 write the folders that Format7Test opens. The folders must never change.

usage: make.py LAUNCHER_OF_5074c773

It needs psql, and what `./dunlin known-issues` prepares.
"""

import shutil
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from fixtures import (  # noqa: E402
    NO_CHECKPOINTS,
    TWO_CHECKPOINTS_SECONDS,
    add_connectors,
    answers_to_schemas,
    await_true,
    cluster_of,
    kill_all,
    leave_unfinished,
    restart,
    run_script,
    save,
    send_named_writes,
)
from rig.kafka import Kafka  # noqa: E402
from rig.postgres import Postgres  # noqa: E402

PORT = 24481
FORMAT_6_PORT = 24461
SINKS_PORT = 21481
WINDOW_PORT = 11481
OPTIONS = ("--shards-per-node", "3", "--remember-writes", "87600h")


def overwrite_by_a_numbered_post(cluster, schema):
    """Later releases refuse this."""
    cluster.must(f"CREATE TABLE {schema}.notes (id SERIAL PRIMARY KEY, note TEXT)")
    cluster.must(f"INSERT INTO {schema}.notes VALUES (1, 'loaded')")
    assert cluster.http(f"/v1/tables/notes/rows?search_path={schema}", '{"note": "posted"}\n')[0] == 200


def fill(kafka, postgres, schema):
    cluster = kafka.cluster
    cluster.must(f"CREATE SCHEMA {schema}", f"GRANT USAGE ON SCHEMA {schema} TO ann")
    run_script(cluster, HERE / "each-schema.sql", f"SET search_path = {schema}", "SET TIME ZONE 'UTC'")
    send_named_writes(cluster, schema)
    overwrite_by_a_numbered_post(cluster, schema)
    add_connectors(kafka, postgres, schema, bad_key=2)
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
        (HERE / "every-kind.txt").write_text(answers_to_schemas(cluster))
        kill_all(cluster)
        save(HERE / "every-kind", cluster)


def make_unfinished(launcher):
    with cluster_of(launcher, PORT) as cluster:
        leave_unfinished(cluster, *OPTIONS)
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
