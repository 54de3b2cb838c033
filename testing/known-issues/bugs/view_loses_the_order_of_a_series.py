"""A materialized view gives a series in the order that its query does (SQ1)."""

import pytest
from rig import expect

VALUES = [n * 37 % 101 for n in range(100)]


def run(cluster, kind):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a INT[])", f"INSERT INTO t VALUES (1, ARRAY{VALUES})")
    cluster.must(f"CREATE {kind} v AS SELECT unnest(a) AS n FROM t")
    found = [n for (n,) in cluster.must("TABLE v")]
    assert sorted(found) == sorted(VALUES)
    expect(found == VALUES, f"it begins with {found[:5]}")


@pytest.mark.quick
def test(cluster):
    run(cluster, "MATERIALIZED VIEW")


def test_control(cluster):
    run(cluster, "VIEW")
