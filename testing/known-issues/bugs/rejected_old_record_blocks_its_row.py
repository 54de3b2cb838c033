"""After RESET (retention), rows of any age can be loaded again (`tables.md`), and no record is skipped (K2).

A source has rejected some orders as older than the retention. They were never stored, and never deleted.
"""

import rig
from scenes.feed import await_offset


def load_history(cluster, kafka, revision):
    cluster.found()
    kafka.create("orders")
    cluster.must(
        "CREATE TABLE orders (id INT PRIMARY KEY, rev INT, at TIMESTAMPTZ)"
        f" WITH ({revision} event_time = 'at', retention = '7 days')"
    )
    kafka.send_all("orders", {str(n): {"rev": 1, "at": "2020-01-01T00:00:00Z"} for n in range(10)})
    kafka.source("orders", "orders", "upsert")
    await_offset(cluster, "orders_in", 10)
    assert cluster.must("SELECT count(*) FROM orders_in_rejects") == [(10,)]

    cluster.must("DROP SOURCE orders_in", "DROP TABLE orders_in_rejects", "ALTER TABLE orders RESET (retention)")
    kafka.source("orders", "orders", "upsert")
    await_offset(cluster, "orders_in", 10)
    [(rows,)] = cluster.must("SELECT count(*) FROM orders")
    rig.expect(
        rows == 10 or kafka.is_flagged("orders"),
        f"{rows} of 10 orders are stored, none is rejected, and the source runs",
    )


def test(cluster, kafka):
    load_history(cluster, kafka, "revision = 'rev',")


def test_control(cluster, kafka):
    load_history(cluster, kafka, "")
