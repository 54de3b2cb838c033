"""MySQL's connector is killed, and sends an insert again whose row it has deleted since. That row must stay away."""

from rig import expect
from scenes.feed import await_offset, status


def repeat(cluster, kafka, form, options, record_of):
    cluster.found()
    kafka.create("t")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, rev INT) WITH (revision = 'rev')")
    kafka.source("t", "t", form, options)
    for op, position in (("c", 100), ("d", 200), ("c", 100)):
        kafka.send("t", {"id": 1}, record_of(op, position))
    await_offset(cluster, "t_in", 3)
    assert status(cluster, "t_in")[1] == 3
    expect(not cluster.must("TABLE t"), "the deleted row is back")


def test(cluster, kafka):
    def event(op, position):
        source = {"connector": "mysql", "name": "shop", "db": "shop", "table": "t", "ts_ms": 1000 * position}
        source |= {"file": "binlog.000001", "pos": position, "row": 0}
        return {"op": op, "before" if op == "d" else "after": {"id": 1, "rev": 1}, "source": source}

    repeat(cluster, kafka, "debezium", ", unchecked = 'transactions'", event)


def test_control(cluster, kafka):
    repeat(cluster, kafka, "upsert", "", lambda op, _: {"id": 1, "rev": 1, "__op": op})
