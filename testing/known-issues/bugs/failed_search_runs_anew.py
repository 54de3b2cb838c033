"""The repeat of a named write gets the first try's error, and changes nothing."""

import pytest
from rig import expect


def run(cluster, write):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, d INT, n INT)", "INSERT INTO t VALUES (1, 0, 0), (2, 1, 0)")
    named = f"SET write_id = 'till:1'; {write}"
    first = cluster.insist(named)
    assert first.error == "22012", first
    cluster.must("UPDATE t SET d = 1")
    repeat = cluster.insist(named)
    assert repeat.error in ("", "22012"), repeat
    rows = cluster.must("SELECT id, n FROM t ORDER BY id")
    expect(repeat.error and rows == [(1, 0), (2, 0)], f"the repeat gave {repeat}, and left {rows}")


@pytest.mark.parametrize(
    "write", ["UPDATE t SET n = 1 WHERE 1 / d = 1", "INSERT INTO t SELECT id + 10, d, 1 / d FROM t"]
)
def test(cluster, write):
    run(cluster, write)


def test_control(cluster):
    run(cluster, "UPDATE t SET n = 1 / d")
