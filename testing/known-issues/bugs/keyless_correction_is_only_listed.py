"""A bad correction must not leave the old row while its source runs on."""

from confluent_kafka import Producer
from rig import expect
from scenes.feed import await_offset, status


def correct(cluster, kafka, key):
    cluster.found()
    kafka.create("t")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)")
    kafka.source("t", "t", "json")
    producer = Producer(kafka.client)
    producer.produce("t", "1,2", key)
    assert producer.flush(60) == 0
    await_offset(cluster, "t_in", 1)
    expect(status(cluster, "t_in")[0] == "stalled", "the source runs, and the row has its old value")


def test(cluster, kafka):
    correct(cluster, kafka, None)


def test_control(cluster, kafka):
    correct(cluster, kafka, "1")
