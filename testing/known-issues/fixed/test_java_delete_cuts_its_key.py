"""The Java client deletes a VARCHAR key that no row has, as it ends in spaces. No other row may go."""

from rig import expect
from scenes.java_client import JavaClient


def run(cluster, type):
    cluster.found()
    cluster.must(f"CREATE TABLE t (k {type} PRIMARY KEY)", "INSERT INTO t VALUES ('abc')")
    cluster.must("DELETE FROM t WHERE k = 'abc  '")
    assert cluster.must("TABLE t") == [("abc",)]
    client = JavaClient(cluster, cluster.address(0))
    client.must("table", "w", "t")
    answer = client.save("delete", "w", "abc  ")
    expect(cluster.must("TABLE t"), f"the delete of 'abc  ' gave {answer}, and took the row 'abc', which SQL's leaves")


def test(cluster):
    run(cluster, "VARCHAR(3)")


def test_control(cluster):
    run(cluster, "VARCHAR(9)")
