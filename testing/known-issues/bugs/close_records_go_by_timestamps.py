"""A correction goes to another partition, from a slow clock. It must win, or the source must stall."""

import time

import pytest
from confluent_kafka import Producer
from rig import expect, until

STALLED = "SELECT 1 FROM dunlin.sources WHERE state = 'stalled' AND last_error LIKE '%two partitions%'"


def correct(cluster, kafka, is_down):
    cluster.found()
    kafka.create("t", 2)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    kafka.source("t", "t", "upsert")
    assert until(lambda: cluster.must("SELECT DISTINCT state FROM dunlin.sources") == [("running",)], 60)
    if is_down:
        cluster.kill(0, 1, 2)
        time.sleep(3)
    producer = Producer(kafka.client)
    for n in (0, 1):
        producer.produce("t", f'{{"n": {n}}}', "1", n, timestamp=int(1000 * time.time()) - 600_000 * n)
        assert producer.flush(60) == 0
    if is_down:
        cluster.start(0, 1, 2)
        cluster.await_whole()
    assert until(lambda: cluster.must("SELECT sum(next_offset) FROM dunlin.sources") == [(2,)], 60)
    is_right = until(lambda: cluster.must("TABLE t") == [(1, 1)] or cluster.must(STALLED), 15)
    expect(is_right, "the source runs, and the row has its old value")


@pytest.mark.race
def test(cluster, kafka):
    correct(cluster, kafka, False)


def test_control(cluster, kafka):
    correct(cluster, kafka, True)
