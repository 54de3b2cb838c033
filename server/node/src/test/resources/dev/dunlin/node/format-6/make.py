#!/usr/bin/python3
"""Has the release of format 6 write the folders that Format6Test opens. The folders must never change.

usage: make.py LAUNCHER_OF_8a6c6b5f

It needs psql, and what `./dunlin known-issues` prepares.
"""

import itertools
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
from rig import spawn, until  # noqa: E402
from rig.kafka import Kafka  # noqa: E402

PORT = 24461
UPGRADES_PORT = 24441
SOURCES = {"plain": "json", "upserted": "upsert", "captured": "debezium"}
SUMMED = {"crowd": "id", "moving": "id", "staged": "n"}
CATALOG = ["TABLE dunlin.grants", "TABLE dunlin.users"]


def answers(cluster, more=()):
    """What the release says of every table and of some other relations."""
    tables = sorted(name for (name,) in cluster.must("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
    queries = [f"SELECT count(*), sum({SUMMED[t]}) FROM {t}" if t in SUMMED else f"TABLE {t}" for t in tables]
    return answers_to(cluster, [*queries, *more])


def send_named_writes(cluster, sequence):
    """Format6Test repeats these."""
    with closing(cluster.session(user="feed")) as feed:
        feed.must(f"SET write_id = 'till:{sequence}'", "UPDATE accounts SET balance = balance - 1 WHERE id = 1")
        feed.must("BEGIN", f"SET write_id = 'bank:{sequence}'")
        feed.must("UPDATE accounts SET balance = balance - 5 WHERE id = 1")
        feed.must("UPDATE accounts SET balance = balance + 5 WHERE id = 2", "COMMIT")
    with closing(cluster.session()) as admin:
        admin.must(f"SET write_id = 'loader:{sequence}'", "INSERT INTO visits SELECT 'load', generate_series(1, 3)")
        admin.must(f"SET write_id = 'schema:{sequence}'", f"CREATE TABLE named_{sequence} (id INT)")
    lines = '{"page": "post", "n": 1}\n{"page": "post", "n": "bad"}\n{"page": "post", "n": 3}\n'
    assert cluster.http("/v1/tables/visits/rows", lines, headers={"Idempotency-Key": f"web:{sequence}"})[0] == 422


def change_event(op, key, before, after):
    before, after = (row and {"id": key, "rev": row[0], "amount": row[1]} for row in (before, after))
    return {"before": before, "after": after, "op": op, "source": {"snapshot": "false"}}


def send_records(kafka, first):
    """Later releases read most of these differently."""
    a, b, c, d = range(first, first + 4)
    now = "2027-01-04T10:00:00"
    records = {
        "plain": [(a, {"merchant_id": 7}), (b, {"merchantId": 7}), (c, {"_op": "delete"}), (d, {"fee": 1.005})],
        "upserted": [(key, {"amount": 1, "at": now}) for key in (a, b, c, d)]
        + [(a, None), (b, {"amount": "bad", "at": now}), (c, {"amount": 2, "at": "1950-01-01T00:00:00"})]
        + [(d, {"amount": 3, "at": now, "__deleted": "true"})],
        "captured": [(key, change_event("c", key, None, (9, 90))) for key in (a, b)]
        + [(a, change_event("d", a, (3, 30), None)), (c, change_event("d", c, (4, 40), None))]
        + [(c, change_event("c", c, None, (4, 40)))],
    }
    for topic, sent in records.items():
        for key, value in sent:
            kafka.send(topic, {"id": key}, value if topic == "captured" or not value else {"id": key} | value)
        end = len(kafka.read(topic))
        await_true(kafka.cluster, f"SELECT next_offset = {end} FROM dunlin.sources WHERE name = '{topic}_in'")


def make_every_kind(launcher):
    """It has split its shards, and has a log tail, a build and a replace under way, and a suspended view."""
    with cluster_of(launcher, PORT) as cluster:
        kafka = Kafka(cluster)
        cluster.found(3, "--shards-per-node", "3", heap="600m")
        run_script(cluster, HERE / "checkpointed.sql")
        cluster.must(
            "CREATE MATERIALIZED VIEW anns AS SELECT merchant, count(*) AS n FROM large GROUP BY 1", user="ann"
        )
        for table, form in SOURCES.items():
            kafka.create(table)
            kafka.source(table, table, form)
        kafka.create("outgoing")
        kafka.sink("summed", "outgoing")
        send_records(kafka, 10)
        send_named_writes(cluster, 1)
        cluster.start(3)
        await_true(cluster, "SELECT count(*) > 9 AND count(DISTINCT owner) = 4 FROM dunlin.shards")
        await_true(cluster, "SELECT count(*) = 7 FROM orders")
        time.sleep(TWO_CHECKPOINTS_SECONDS)
        restart(cluster, "--shards-per-node", "3", "--build-slices", "100000", *NO_CHECKPOINTS)
        run_script(cluster, HERE / "tail.sql")
        send_records(kafka, 20)
        send_named_writes(cluster, 2)
        live = cluster.must("SELECT name FROM dunlin.queries WHERE state = 'live' AND name <> 'replaced' ORDER BY 1")
        views = [f"TABLE {name}" for (name,) in [*live, ("large",), ("sorted",)]]
        offsets = "SELECT name, relation, format, next_offset FROM dunlin.sources"
        (HERE / "every-kind.txt").write_text(answers(cluster, [*views, *CATALOG, offsets]))
        spawn(cluster.ask, "CREATE MATERIALIZED VIEW building AS SELECT k, sum(id) AS n FROM crowd GROUP BY 1")
        spawn(cluster.ask, "CREATE OR REPLACE MATERIALIZED VIEW replaced AS SELECT count(DISTINCT k) AS n FROM crowd")
        await_true(cluster, "SELECT count(*) = 2 FROM dunlin.queries WHERE state = 'building'")
        kill_all(cluster)
        save(HERE / "every-kind", cluster)


def transfer_until_killed(cluster, writer, saved):
    with closing(cluster.session(writer % 3)) as session:
        for number in itertools.count(1):
            steps = ["BEGIN", f"SET write_id = 'teller-{writer}:{number}'"]
            steps += [f"UPDATE accounts SET balance = balance - 1 WHERE id = {writer}"]
            steps += [f"UPDATE accounts SET balance = balance + 1 WHERE id = {writer + 10}"]
            session.must(*steps, f"INSERT INTO transfers VALUES ({writer}, {number})", "COMMIT")
            saved[writer] = number


def update_until_killed(cluster):
    with closing(cluster.session(1)) as session:
        while True:
            session.must("UPDATE staged SET n = n + 1")


def make_under_load(launcher):
    """All nodes are killed among commits and large updates, while a large insert shows in part."""
    rows = 60_000
    with cluster_of(launcher, PORT) as cluster:
        cluster.found(3, heap="160m")
        cluster.must(
            "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)",
            "CREATE TABLE transfers (writer INT, number INT)",
            "CREATE TABLE moving (id INT PRIMARY KEY)",
            "CREATE TABLE staged (id INT PRIMARY KEY, n INT)",
            "CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts",
            "CREATE MATERIALIZED VIEW spread AS SELECT n, count(*) AS keys FROM staged GROUP BY 1",
            "INSERT INTO accounts SELECT generate_series(0, 19), 0",
            "INSERT INTO staged SELECT generate_series(1, 12000), 0",
        )
        saved = {}
        for writer in range(4):
            spawn(transfer_until_killed, cluster, writer, saved)
        time.sleep(5)
        spawn(update_until_killed, cluster)
        spawn(cluster.ask, f"INSERT INTO moving SELECT generate_series(1, {rows})")
        with closing(cluster.session(2)) as session:
            session.must("SET read_mode = 'latest'")
            shown = until(lambda: session.must("SELECT count(*) FROM moving")[0][0], 60, pause=0)
        kill_all(cluster)
        assert 0 < shown < rows / 2, f"the kill came too late, at {shown} rows"
        save(HERE / "under-load", cluster)
        cluster.start(0, 1, 2)
        cluster.await_whole()
        await_true(cluster, f"SELECT count(*) = {rows} FROM moving")
        time.sleep(TWO_CHECKPOINTS_SECONDS)
        last = dict(cluster.must("SELECT writer, count(*) FROM transfers GROUP BY 1"))
        assert all(last[writer] - number in (0, 1) for writer, number in saved.items())
        (HERE / "under-load.txt").write_text(answers(cluster, ["TABLE total", "TABLE spread"]))


def make_upgraded(launcher, older, options):
    """The folders of an earlier format, as this release leaves them. Their answers stay the same."""
    with cluster_of(launcher, UPGRADES_PORT) as cluster:
        shutil.unpack_archive(HERE.parent / "upgrades" / f"{older}.zip", cluster.folder)
        cluster.is_ordered, cluster.heap = True, "600m"
        cluster.options = ("--shards-per-node", "3", "--remember-writes", "87600h", *options)
        cluster.start(0, 1, 2, 3)
        cluster.await_whole()
        if options:
            await_true(cluster, "SELECT count(*) > 0 FROM dunlin.queries WHERE state = 'building'")
        else:
            cluster.must("TABLE building")
            time.sleep(TWO_CHECKPOINTS_SECONDS)
        kill_all(cluster)
        save(HERE / f"from-{older}", cluster)


def main(launcher):
    makers = {
        "every-kind": lambda: make_every_kind(launcher),
        "under-load": lambda: make_under_load(launcher),
        "from-format-4": lambda: make_upgraded(launcher, "format-4", ()),
        # The kill comes while that upgrade is still building the views, and is in no checkpoint.
        "from-format-5": lambda: make_upgraded(launcher, "format-5", ("--build-slices", "100000", *NO_CHECKPOINTS)),
    }
    for name, make in makers.items():
        if not (HERE / f"{name}.zip").exists():
            make()


if __name__ == "__main__":
    main(*sys.argv[1:])
