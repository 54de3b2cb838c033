"""A broker loses the end of a partition, as in a power cut. A sink of alerts must write those changes again, or stall."""

import os

from rig import expect, until
from rig.jvm import java


def test(kafka):
    cluster = kafka.cluster
    cluster.found()
    kafka.create("alerts")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    cluster.must(f"CREATE SINK k FROM t WITH (brokers = '{kafka.address}', topic = 'alerts', snapshot = 'false')")
    cluster.must("INSERT INTO t VALUES (1)")
    assert until(lambda: kafka.ids_in("alerts") == [1], 60)
    (segment,) = (cluster.folder / "broker/alerts-0").glob("*.log")
    size = segment.stat().st_size
    cluster.must("INSERT INTO t VALUES (2)", "TABLE t", "DELETE FROM t WHERE id = 2")
    assert until(lambda: len(kafka.read("alerts")) == 3, 30)
    kafka.broker.kill()
    kafka.broker.wait()
    os.truncate(segment, size)
    cluster.launch(java(cluster, "kafka.Kafka", cluster.folder / "broker.properties"))

    def keys():
        return [record.key() for record in kafka.read("alerts")]

    def is_stalled():
        return cluster.must("SELECT 1 FROM dunlin.sinks WHERE last_error LIKE '%accept_gap%'")

    assert until(lambda: len(keys()) > 1 or is_stalled(), 120)
    expect(b'{"id":2}' in keys() or is_stalled(), f"the topic has only {keys()}")
    cluster.must("ALTER SINK k SET (accept_gap = 'true')", "INSERT INTO t VALUES (3)")
    assert until(lambda: b'{"id":3}' in keys(), 60)
