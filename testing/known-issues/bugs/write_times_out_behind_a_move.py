"""A large UPDATE moves its rows beside a heavy load on another table. A write of one of them must get through."""

import itertools
import threading

import pytest
from rig import expect, spawn, until

ROWS = 120_000
UPSERT = """INSERT INTO busy SELECT i + {}, {}, repeat('y', 4000) FROM generate_series(1, 500) i
            ON CONFLICT (id) DO UPDATE SET n = excluded.n, note = excluded.note"""


@pytest.mark.race
def test(cluster):
    def load(writer):
        session = cluster.session(writer % 3)
        for number in itertools.count():
            if is_over.wait(0.2 if session.ask(UPSERT.format(writer * 1000, number)).error else 0):
                return

    is_over = threading.Event()
    cluster.callback(is_over.set)
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, note TEXT)",
        "CREATE TABLE busy (id INT PRIMARY KEY, n INT, note TEXT)",
        "CREATE MATERIALIZED VIEW sums AS SELECT id % 100 AS part, sum(n) FROM t GROUP BY 1",
        *(f"CREATE MATERIALIZED VIEW v{view} AS SELECT id, n + {view} AS n, note FROM busy" for view in range(3)),
    )
    cluster.load("t", "i, 0, md5(i::text)", ROWS, 4_000)
    cluster.must("INSERT INTO t VALUES (-1, 0, repeat('x', 20000))")
    # Only in parts can a read tell that the move has begun.
    updater = cluster.session()
    updater.must("SET write_mode = 'parts'")
    spawn(updater.ask, "UPDATE t SET n = n + 1", seconds=600)
    for writer in range(4):
        spawn(load, writer)
    assert until(lambda: cluster.ask("SELECT 1 FROM t WHERE n = 1 LIMIT 1").rows, 180)
    writes = [spawn(cluster.ask, f"UPDATE t SET note = '' WHERE id = {key}", 1, seconds=120) for key in range(8)]
    errors = [write.result().error for write in writes]
    expect("57P03" not in errors, f"eight writes give {errors}")
