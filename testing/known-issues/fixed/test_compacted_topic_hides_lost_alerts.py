"""A compacted topic loses its end, and others take the offsets. A sink of alerts must resend, or stall."""

import os
import time

import pytest
from confluent_kafka import Producer
from rig import expect, until
from rig.jvm import java

STALLED = "SELECT 1 FROM dunlin.sinks WHERE last_error LIKE '%accept_gap%'"


def start(kafka, **config):
    kafka.cluster.found()
    kafka.create("alerts", cleanup_policy="compact", **config)
    kafka.cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY)",
        f"CREATE SINK k FROM t WITH (brokers = '{kafka.address}', topic = 'alerts', snapshot = 'false')",
        "INSERT INTO t VALUES (1)",
    )
    assert until(lambda: kafka.ids_in("alerts") == [1], 60)


def keys(kafka):
    return [record.key() for record in kafka.read("alerts")]


def pause(cluster):
    cluster.must("ALTER SINK k SET (paused = 'true')")
    time.sleep(3)


@pytest.mark.parametrize(("taker", "retention_ms"), [("record", 86_400_000), ("record", 1), ("marker", 86_400_000)])
def test(kafka, taker, retention_ms):
    cluster = kafka.cluster
    start(kafka, delete_retention_ms=retention_ms)
    (segment,) = (cluster.folder / "broker/alerts-0").glob("*.log")
    size = segment.stat().st_size
    cluster.must("INSERT INTO t VALUES (2)", "TABLE t", "DELETE FROM t WHERE id = 2")
    assert until(lambda: len(keys(kafka)) == 3, 30)
    _, first_lost, last_lost = (record.offset() for record in kafka.read("alerts"))
    pause(cluster)
    kafka.broker.kill()
    kafka.broker.wait()
    os.truncate(segment, size)
    cluster.launch(java(cluster, "kafka.Kafka", cluster.folder / "broker.properties"))
    count = 10 if taker == "record" else last_lost - first_lost
    producer = Producer(kafka.client | {"transactional.id": "other", "allow.auto.create.topics": False})
    producer.init_transactions(120)
    producer.begin_transaction()
    for number in range(count):
        producer.produce("alerts", "1", f"other {number}")
    producer.commit_transaction(60)
    assert until(lambda: len(keys(kafka)) == 1 + count, 30)
    assert (last_lost in [record.offset() for record in kafka.read("alerts")]) == (taker == "record")
    cluster.must("ALTER SINK k SET (paused = 'false')")
    assert until(lambda: len(keys(kafka)) > 1 + count or cluster.must(STALLED), 120)
    expect(b'{"id":2}' in keys(kafka) or cluster.must(STALLED), f"the topic has only {keys(kafka)}")


def test_control(kafka):
    """Compaction removes the sink's last record, which is no loss."""
    cluster = kafka.cluster
    start(kafka, delete_retention_ms=1, segment_ms=1, min_cleanable_dirty_ratio=0)
    cluster.must("DELETE FROM t")
    assert until(lambda: kafka.ids_in("alerts") == [], 30)
    pause(cluster)

    def is_compacted():
        kafka.send("alerts", {"id": 0}, None)
        return b'{"id":1}' not in keys(kafka)

    assert until(is_compacted, 60)
    cluster.must("ALTER SINK k SET (paused = 'false')", "INSERT INTO t VALUES (3)")
    assert until(lambda: b'{"id":3}' in keys(kafka), 60)
