"""A sink must go on once the row that was too large for Kafka has been deleted."""

from rig import expect, until


def test(cluster, kafka):
    cluster.found(heap="768m")
    kafka.create("out")
    cluster.must("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)", "INSERT INTO notes VALUES (1, 'a')")
    kafka.sink("notes", "out")
    assert until(lambda: kafka.ids_in("out") == [1], 60)
    cluster.must(f"INSERT INTO notes VALUES (2, '{'x' * 9_000_000}')")
    assert until(lambda: cluster.must("SELECT state FROM dunlin.sinks") == [("stalled",)], 60)
    cluster.must("DELETE FROM notes", "INSERT INTO notes VALUES (3, 'b')")
    expect(until(lambda: kafka.ids_in("out") == [3], 60), "a minute after the delete, the topic is still old")
