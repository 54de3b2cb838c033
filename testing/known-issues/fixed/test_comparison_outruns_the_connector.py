"""A comparison that an ALTER TABLE has caused must see that transaction's rows, however late they come."""

import time
from urllib.request import Request, urlopen

from rig import expect, until


def run(cluster, kafka, debezium, is_late):
    def tell_connector(verb):
        urlopen(Request(f"http://{cluster.address(13)}/connectors/shop/{verb}", method="PUT")).close()

    cluster.found()
    columns = "id INT PRIMARY KEY, n INT NOT NULL"
    debezium.postgres.must(f"CREATE TABLE t ({columns})", "INSERT INTO t VALUES (9, 9)")
    debezium.start("t")
    debezium.follow("t", columns)
    assert until(lambda: debezium.agrees("SELECT id FROM t"), 60)
    if is_late:
        tell_connector("pause")
        assert until(lambda: kafka.is_flagged("t"), 60)
    debezium.postgres.must(
        "INSERT INTO t VALUES (1, 1); CREATE UNIQUE INDEX passing ON t (n);"
        " ALTER TABLE t REPLICA IDENTITY USING INDEX passing; UPDATE t SET id = 2 WHERE id = 1;"
        " ALTER TABLE t REPLICA IDENTITY DEFAULT; DROP INDEX passing"
    )
    if is_late:
        # Long enough for a check and a comparison.
        time.sleep(20)
        tell_connector("resume")
    assert until(lambda: cluster.must("SELECT 1 FROM t WHERE id = 2"), 60)
    told = "SELECT 1 FROM dunlin.sources WHERE last_error LIKE '%key (1) is not in the database%'"
    expect(until(lambda: cluster.must(told), 60), "the old row stays with no sign")


def test(cluster, kafka, debezium):
    run(cluster, kafka, debezium, is_late=True)


def test_control(cluster, kafka, debezium):
    run(cluster, kafka, debezium, is_late=False)
