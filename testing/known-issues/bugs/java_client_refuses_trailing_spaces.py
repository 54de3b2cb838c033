"""A Java writer stores a text that is too long for its VARCHAR only by spaces. SQL cuts those, and so should it."""

from rig import expect
from scenes.java_client import JavaClient


def run(cluster, type):
    cluster.found()
    cluster.must(f"CREATE TABLE t (k INT PRIMARY KEY, v {type})", "INSERT INTO t VALUES (1, 'abc  ')")
    client = JavaClient(cluster, cluster.address(0))
    client.must("table", "w", "t")
    answer = client.save("upsert", "w", 2, "abc  ")
    expect(cluster.must("SELECT v FROM t") == [("abc",), ("abc",)], f"the upsert gave {answer}")


def test(cluster):
    run(cluster, "VARCHAR(3)")


def test_control(cluster):
    run(cluster, "CHAR(3)")
