"""A correction that leaves a column out must pass if the row has a default that the column once had."""

from rig import expect
from scenes.feed import await_offset, options, status


def correct(cluster, kafka, order):
    cluster.found()
    kafka.create("t")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT, state TEXT DEFAULT 'new')", "INSERT INTO t VALUES (1, 1)")
    steps = ["ALTER TABLE t ALTER state SET DEFAULT 'open'", f"CREATE SOURCE t_in INTO t {options(kafka, 't')}"]
    cluster.must(*order(steps))
    kafka.send("t", 1, {"id": 1, "n": 2})
    await_offset(cluster, "t_in", 1)
    expect(cluster.must("TABLE t") == [(1, 2, "new")], f"the source is {status(cluster, 't_in')}")


def test(cluster, kafka):
    correct(cluster, kafka, list)


def test_control(cluster, kafka):
    correct(cluster, kafka, reversed)
