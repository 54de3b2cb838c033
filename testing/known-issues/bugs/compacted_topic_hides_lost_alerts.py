"""A compacted topic loses its end, and other records take the offsets. A sink of alerts must resend, or stall."""

import os
import time

from rig import expect, until
from rig.jvm import java


def run(kafka, policy):
    cluster = kafka.cluster
    cluster.found()
    kafka.create("alerts", cleanup_policy=policy)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    cluster.must(f"CREATE SINK k FROM t WITH (brokers = '{kafka.address}', topic = 'alerts', snapshot = 'false')")
    cluster.must("INSERT INTO t VALUES (1)")
    assert until(lambda: kafka.ids_in("alerts") == [1], 60)
    (segment,) = (cluster.folder / "broker/alerts-0").glob("*.log")
    size = segment.stat().st_size
    cluster.must("INSERT INTO t VALUES (2)", "TABLE t", "DELETE FROM t WHERE id = 2")
    assert until(lambda: len(kafka.read("alerts")) == 3, 30)
    cluster.must("ALTER SINK k SET (paused = 'true')")
    time.sleep(3)
    kafka.broker.kill()
    kafka.broker.wait()
    os.truncate(segment, size)
    cluster.launch(java(cluster, "kafka.Kafka", cluster.folder / "broker.properties"))
    kafka.send_all("alerts", {f"other {number}": 1 for number in range(10)})
    cluster.must("ALTER SINK k SET (paused = 'false')")

    def keys():
        return [record.key() for record in kafka.read("alerts")]

    stalled = "SELECT 1 FROM dunlin.sinks WHERE last_error LIKE '%accept_gap%'"
    assert until(lambda: len(keys()) > 11 or cluster.must(stalled), 120)
    expect(b'{"id":2}' in keys() or cluster.must(stalled), f"the topic has only {keys()}")


def test(kafka):
    run(kafka, "compact")


def test_control(kafka):
    run(kafka, "delete")
