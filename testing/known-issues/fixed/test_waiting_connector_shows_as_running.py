"""A connector that is blocked must show as stalled before its call times out."""

import signal

from rig import expect, until
from scenes.pair import Pair


def expect_waiting(cluster, table):
    def state():
        return cluster.must(f"SELECT state, coalesce(last_error, '') FROM dunlin.{table}")[0]

    assert until(lambda: state()[0] == "stalled", 90)
    expect("has long been waiting" in state()[1], f"it showed as running until {state()}")


def test_lock(cluster):
    pair = Pair(cluster)
    pair.postgres.must("CREATE TABLE t (id int PRIMARY KEY)")
    pair.subscribe("TABLE t")
    cluster.must("ALTER SUBSCRIPTION s DISABLE", "ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    holder = pair.connect()
    holder.must("BEGIN", "LOCK t")
    cluster.must("ALTER SUBSCRIPTION s ENABLE")
    expect_waiting(cluster, "subscriptions")
    holder.must("COMMIT")
    pair.await_running("s")


def test_kafka_sink(kafka):
    cluster = kafka.cluster
    cluster.found()
    kafka.create("copied")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    kafka.sink("t", "copied")
    assert until(lambda: cluster.must("SELECT 1 FROM dunlin.sinks WHERE last_version > 0"), 60)
    kafka.broker.send_signal(signal.SIGSTOP)
    try:
        cluster.must("INSERT INTO t VALUES (2)")
        expect_waiting(cluster, "sinks")
    finally:
        kafka.broker.send_signal(signal.SIGCONT)
    assert until(lambda: kafka.ids_in("copied") == [1, 2], 90)
