"""A materialized view keeps the order of a series only if it is sorted by it."""

import pytest

VALUES = [n * 37 % 101 for n in range(100)]


@pytest.mark.quick
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, a INT[])",
        f"INSERT INTO t VALUES (1, ARRAY{VALUES})",
        "CREATE VIEW plain AS SELECT unnest(a) AS n FROM t",
        "CREATE MATERIALIZED VIEW unsorted AS TABLE plain",
        "CREATE MATERIALIZED VIEW sorted AS SELECT n FROM t, unnest(a) WITH ORDINALITY s (n, place) ORDER BY place",
    )
    rows = [(n,) for n in VALUES]
    assert cluster.must("TABLE plain") == cluster.must("TABLE sorted") == rows
    assert sorted(cluster.must("TABLE unsorted")) == sorted(rows)
