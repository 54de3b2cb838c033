#!/usr/bin/python3
"""Has the release of format 8 write the folders and the backup that tests open. They must never change.

usage: make.py LAUNCHER_OF_5a00cb2b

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
    add_connectors,
    answers_to,
    answers_to_schemas,
    await_true,
    cluster_of,
    kill_all,
    leave_unfinished,
    restart,
    run_lines,
    run_script,
    save,
    send_named_writes,
)
from rig import until  # noqa: E402
from rig.kafka import Kafka  # noqa: E402
from rig.postgres import Postgres  # noqa: E402

PORT = 11501
FORMAT_7_PORT = 11481
WEBHOOK = f"http://127.0.0.1:{PORT + 5}/"
OPTIONS = ("--shards-per-node", "3", "--remember-writes", "87600h", "--keep-changes", "87600h")
SCHEMAS = ("saved", "logged")
FOLLOWED = ("buys", "summed", "extremes", "joined", "top", "running", "filtered")
MOVES = {
    "velocity_1": "behind threshold",
    "by_region": "pre-aggregated",
    "large_by_kind": "spread",
    "extremes": "split by value",
}
VIEWS = "SELECT name, query_version, state FROM dunlin.queries"


def revise(cluster, schema, first):
    cluster.must(
        f"INSERT INTO {schema}.buys VALUES ({first}, 2, 3, 500, 1, '2027-01-04 11:11', 'late')",
        f"UPDATE {schema}.buys SET amount = amount + 3, shop = 1 WHERE id % 19 = {first % 19}",
        f"DELETE FROM {schema}.buys WHERE id IN ({first}, {first % 100})",
    )


def follow(cluster, schema):
    """Has the changes of some relations kept, and gives their rows and versions, from which a test resumes."""
    for name in FOLLOWED:
        with closing(cluster.session()) as session:
            session.must("BEGIN", f"DECLARE c CURSOR FOR SUBSCRIBE {schema}.{name}", "FETCH 1 FROM c")
    options = f"url = '{WEBHOOK}', snapshot = 'false'"
    cluster.must(f"CREATE SINK {schema}_hook FROM {schema}.top WITH ({options})")
    await_true(cluster, f"SELECT state = 'running' FROM dunlin.sinks WHERE name = '{schema}_hook'")
    return answers_to(cluster, [f"SELECT _version, * FROM {schema}.{name}" for name in FOLLOWED])


def add_keyed_sources(kafka, schema):
    cluster = kafka.cluster
    created = {"before": None, "after": {"id": 1, "amount": 10}, "op": "c", "source": {"snapshot": "false"}}
    for form, value in {"upsert": created["after"], "debezium": created}.items():
        name = f"{schema}_{form}"
        kafka.create(name, partitions=2)
        kafka.send(name, {"id": 1}, value)
        cluster.must(f"CREATE TABLE {name} (id INT PRIMARY KEY, amount INT)")
        kafka.source(name, name, form)
        await_true(cluster, f"SELECT count(*) = 1 FROM {name}")


def fill(kafka, postgres, schema):
    cluster = kafka.cluster
    cluster.must(f"CREATE SCHEMA {schema}", f"GRANT USAGE ON SCHEMA {schema} TO ann")
    settings = (f"SET search_path = {schema}", "SET TIME ZONE 'UTC'")
    accepted = (HERE.parent / "format-7/each-schema.sql").read_text().partition("-- Later releases refuse these")[0]
    # Since format 8, the REAL 0.1 differs from the NUMERIC 0.1, and that row would fail its check.
    run_lines(cluster, accepted.replace("'müller', 0.1", "'müller', 0.5"), *settings)
    run_script(cluster, HERE / "operators.sql", *settings)
    send_named_writes(cluster, schema)
    path, key = f"/v1/tables/visits/rows?search_path={schema}", {"Idempotency-Key": f"{schema}:3"}
    assert cluster.http(path, '{"card": 1, "page": "posted", "seconds": 9}\n', headers=key)[0] == 200
    add_connectors(kafka, postgres, schema, bad_key=3)
    add_keyed_sources(kafka, schema)
    await_true(cluster, f"SELECT count(*) = 7 FROM {schema}.orders")
    await_true(cluster, f"SELECT count(*) = 40 FROM {schema}.payments")
    followed = follow(cluster, schema)
    revise(cluster, schema, 201)
    return followed


def make_every_kind(launcher):
    """Nothing listens at the webhooks' URL, so their sinks have yet to send each version of `revise`."""
    with cluster_of(launcher, PORT) as cluster:
        kafka, postgres = Kafka(cluster), Postgres(cluster)
        cluster.found(3, *OPTIONS, heap="900m")
        cluster.must("CREATE USER ann PASSWORD 'only for this fixture'")
        followed = fill(kafka, postgres, "saved")
        time.sleep(TWO_CHECKPOINTS_SECONDS)
        restart(cluster, *OPTIONS, *NO_CHECKPOINTS)
        followed += fill(kafka, postgres, "logged")
        for schema in SCHEMAS:
            revise(cluster, schema, 302)
        sourced = [f"TABLE {schema}_{form}" for schema in SCHEMAS for form in ("upsert", "debezium")]
        (HERE / "every-kind.txt").write_text(answers_to_schemas(cluster) + answers_to(cluster, sourced))
        (HERE / "views.txt").write_text(answers_to(cluster, [VIEWS]))
        (HERE / "followed.txt").write_text(followed)
        kill_all(cluster)
        save(HERE / "every-kind", cluster)

        cluster.options = OPTIONS
        cluster.start(0, 1, 2)
        cluster.await_whole()
        backup = cluster.command("backup", "--connect", cluster.address(0), "--to", cluster.folder / "backup")
        assert not backup.returncode, backup.stdout
        shutil.make_archive(HERE / "backup", "zip", cluster.folder / "backup")


def make_unfinished(launcher):
    with cluster_of(launcher, PORT) as cluster:
        leave_unfinished(cluster, *OPTIONS)
        save(HERE / "unfinished", cluster)


def load_until_moved(cluster, schema):
    cluster.must(f"CREATE SCHEMA {schema}")
    run_script(cluster, HERE / "moved.sql", f"SET search_path = {schema}")
    for view, words in MOVES.items():
        assert until(lambda: words in str(cluster.must(f"EXPLAIN {schema}.{view}")), 60), (view, words)  # noqa: B023
    cluster.must(f"UPDATE {schema}.pay SET cents = cents + 1, card = 7 WHERE id % 997 = 0")
    cluster.must(f"DELETE FROM {schema}.pay WHERE id % 1009 = 0")


def make_moved(launcher):
    """Its operators have taken the forms that only many rows or a hot key bring about."""
    with cluster_of(launcher, PORT) as cluster:
        cluster.found(3, *OPTIONS, heap="900m")
        load_until_moved(cluster, "saved")
        time.sleep(TWO_CHECKPOINTS_SECONDS)
        restart(cluster, *OPTIONS, *NO_CHECKPOINTS)
        load_until_moved(cluster, "logged")
        views = [f"TABLE {name}" for (name,) in cluster.must("SELECT name FROM dunlin.queries ORDER BY 1")]
        (HERE / "moved.txt").write_text(answers_to(cluster, [*views, VIEWS]))
        kill_all(cluster)
        save(HERE / "moved", cluster)


def make_upgraded(launcher):
    """Folders of format 7, whose logs now have this release's upgrade and rebuild too, with no checkpoint since."""
    with cluster_of(launcher, FORMAT_7_PORT) as cluster:
        shutil.unpack_archive(HERE.parent / "format-7" / "left-window.zip", cluster.folder)
        for mark in cluster.folder.glob("node-?/original"):
            mark.unlink()
        cluster.is_ordered, cluster.options = True, (*OPTIONS, *NO_CHECKPOINTS)
        cluster.start(0, 1, 2)
        cluster.await_whole()
        assert cluster.must("SELECT count FROM decades") == [(3,)]
        kill_all(cluster)
        save(HERE / "from-format-7", cluster)


def main(launcher):
    makers = {"every-kind": make_every_kind, "unfinished": make_unfinished, "moved": make_moved}
    makers["from-format-7"] = make_upgraded
    for name, make in makers.items():
        if not (HERE / f"{name}.zip").exists():
            make(launcher)


if __name__ == "__main__":
    main(*sys.argv[1:])
