"""`dunlin_rows_saved_total` and `dunlin_writes_total` must not count the taking of serial numbers as saved writes (MN2)."""

import time

import rig

NAMES = ("dunlin_rows_saved_total", 'dunlin_writes_total{outcome="ok"}')


def counts(cluster):
    time.sleep(1)
    values = dict(line.rsplit(" ", 1) for line in cluster.http("/metrics")[1].splitlines())
    return [float(values[name]) for name in NAMES]


def run(cluster, key):
    cluster.found(3)
    cluster.must(f"CREATE TABLE t (id {key} PRIMARY KEY, n INT)")
    session, before = cluster.session(), counts(cluster)
    for _ in range(10):
        session.must("INSERT INTO t (n) VALUES (1)", "BEGIN", "INSERT INTO t (n) VALUES (2)", "ROLLBACK")
    more = [now - then for now, then in zip(counts(cluster), before, strict=False)]
    rig.expect(more == [10, 10], f"10 writes saved 10 rows, and the metrics count {more[1]} writes and {more[0]} rows")


def test(cluster):
    run(cluster, "SERIAL")


def test_control(cluster):
    run(cluster, "UUID DEFAULT gen_random_uuid()")
