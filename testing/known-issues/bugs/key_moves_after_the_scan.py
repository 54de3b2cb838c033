"""A key whose records are in two partitions must end with its last value, or stall the source."""

from confluent_kafka import Producer
from rig import expect, until

VALUE = "SELECT n FROM t WHERE id = 1"


def test(cluster, kafka):
    cluster.found()
    kafka.create("t", 2)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    kafka.source("t", "t", "upsert")
    # An open transaction has the old value read last, as a reader that lags would.
    slow = Producer(kafka.client | {"transactional.id": "slow"})
    slow.init_transactions(60)
    slow.begin_transaction()
    slow.produce("t", '{"n": 1}', "1", 1)
    slow.flush(60)
    kafka.send("t", 1, {"n": 2}, 0)
    assert until(lambda: kafka.is_flagged("t") or cluster.must(VALUE), 60)
    slow.commit_transaction(60)
    is_read = "SELECT sum(next_offset) = 3 OR max(last_error) LIKE 'keys have moved%' FROM dunlin.sources"
    assert until(lambda: cluster.must(is_read) == [(True,)], 60)
    expect(cluster.must(VALUE) == [(2,)] or kafka.is_flagged("t"), f"{cluster.must(VALUE)}, and its last record has 2")
