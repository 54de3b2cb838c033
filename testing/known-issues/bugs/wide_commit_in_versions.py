"""A commit of under 4,096 rows is over a sixteenth of the heap. No version may show only part of it."""

import pytest
from rig import expect, spawn

ROWS = 4000


@pytest.mark.race
def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    writer, reader = cluster.session(), cluster.session(1)
    writer.must("BEGIN", f"INSERT INTO t SELECT i, repeat('x', 8000) || i FROM generate_series(1, {ROWS}) i")
    commit = spawn(writer.must, "COMMIT")
    while not commit.done():
        [(count,)] = reader.must("SELECT count(*) FROM t")
        expect(count in (0, ROWS), f"a version has {count} of {ROWS} rows")
    commit.result()
