"""A column is dropped, and another gets its name. The source fills that from the dropped one's field, though records have its own."""

from rig import expect, until


def run(cluster, kafka, paths, takes_name):
    cluster.found()
    kafka.create("t")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, amount INT, cents INT)")
    kafka.source("t", "t", "upsert", f", ignore_fields = 'legacy'{paths}")
    kafka.send("t", 1, {"id": 1, "legacy": {"dollars": 5}, "cents": 500})
    assert until(lambda: cluster.must("SELECT id FROM t"), 60)
    cluster.must("ALTER TABLE t DROP amount", f"ALTER TABLE t {takes_name}")
    kafka.send("t", 2, {"id": 2, "legacy": {"dollars": 7}, "amount": 700})
    assert until(lambda: cluster.must("SELECT id FROM t WHERE id = 2") or kafka.is_flagged("t"), 60)
    rows = cluster.must("SELECT amount FROM t WHERE id = 2")
    expect(rows == [(700,)] or kafka.is_flagged("t"), f"the record has amount 700, and the row {rows}, with no sign")


def test(cluster, kafka):
    run(cluster, kafka, ", paths = 'amount: legacy.dollars'", "ADD amount INT")


def test_control(cluster, kafka):
    run(cluster, kafka, ", paths = 'amount: legacy.dollars'", "RENAME cents TO amount")
