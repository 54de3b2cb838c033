"""A record waits in a source's stall for an open transaction. Its correction, from a slow clock, goes elsewhere."""

import time

from confluent_kafka import Producer
from rig import expect, until


def correct(cluster, kafka, is_held):
    cluster.found()
    kafka.create("t", 2)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    kafka.source("t", "t", "upsert")
    assert until(lambda: cluster.must("SELECT DISTINCT state FROM dunlin.sources") == [("running",)], 60)
    other = Producer(kafka.client | {"transactional.id": "other", "transaction.timeout.ms": 120_000})
    other.init_transactions()
    other.begin_transaction()
    other.produce("t", '{"n": 9}', "2", 0)
    other.flush()
    if is_held:
        assert until(lambda: kafka.is_flagged("t"), 60)
    else:
        other.commit_transaction()
    producer = Producer(kafka.client)
    for n in (0, 1):
        time.sleep(5)
        producer.produce("t", f'{{"n": {n}}}', "1", n, timestamp=int(1000 * time.time()) - 600_000 * n)
        assert producer.flush(60) == 0
    time.sleep(5)
    if is_held:
        other.commit_transaction()
    assert until(lambda: cluster.must("SELECT sum(next_offset) FROM dunlin.sources") == [(4,)], 60)
    time.sleep(10)
    is_right = cluster.must("SELECT n FROM t WHERE id = 1") == [(1,)]
    expect(is_right or kafka.is_flagged("t"), "the old value has overwritten its correction, with no stall or reject")


def test(cluster, kafka):
    correct(cluster, kafka, True)


def test_control(cluster, kafka):
    correct(cluster, kafka, False)
