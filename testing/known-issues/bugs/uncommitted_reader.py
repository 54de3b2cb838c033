"""A consumer without read_committed, which keeps each key's highest version, must end with the sink's table."""

from rig import expect, until


def test(cluster, kafka):
    cluster.found()
    kafka.create("out", 2, max_message_bytes=50_000)
    # Anything that ends the first snapshot early will do. A row that is too large is the simplest.
    cluster.must(
        "CREATE TABLE alerts (id INT PRIMARY KEY, note TEXT)",
        "INSERT INTO alerts SELECT g, 'suspect' FROM generate_series(1, 20) g",
        "INSERT INTO alerts SELECT 0, string_agg(md5(g::text), '') FROM generate_series(1, 10000) g",
    )
    kafka.sink("alerts", "out")
    assert until(lambda: cluster.must("SELECT state FROM dunlin.sinks") == [("stalled",)], 90)
    cluster.must("DELETE FROM alerts WHERE id < 20")
    assert until(lambda: kafka.ids_in("out") == [20], 90)
    records = sorted(kafka.read("out", "read_uncommitted"), key=lambda record: int(dict(record.headers())["_version"]))
    rows = sum(map(bool, {record.key(): record.value() for record in records}.values()))
    expect(rows == 1, f"the table has 1 row, and the consumer {rows}")
