"""Sinks that ran on 5074c773, and had delivered everything, go on after the documented upgrade."""

import os
import signal

from rig import expect, until
from rig.releases import released_launcher
from scenes.pair import Pair


def begin_with_release(cluster):
    """Gives what upgrades the cluster."""
    newest, cluster.launcher = cluster.launcher, os.environ.get("DUNLIN_RELEASE") or released_launcher("5074c773")

    def upgrade():
        cluster.kill(0, 1, 2, how=signal.SIGTERM)
        cluster.launcher = newest
        cluster.start(0, 1, 2)
        cluster.await_whole()
        cluster.must("INSERT INTO t VALUES (2, 2)")

    return upgrade


def check_view(cluster, kafka, snapshot):
    upgrade = begin_with_release(cluster)
    cluster.found()
    kafka.create("out")
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "CREATE MATERIALIZED VIEW alerts AS SELECT * FROM t WHERE v > 0"
    )
    cluster.must(
        f"CREATE SINK k FROM alerts WITH (brokers = '{kafka.address}', topic = 'out', snapshot = '{snapshot}')"
    )
    cluster.must("INSERT INTO t VALUES (1, 1)")
    assert until(lambda: kafka.ids_in("out") == [1], 90)
    upgrade()
    expect(until(lambda: kafka.ids_in("out") == [1, 2], 30), cluster.must("SELECT state, last_error FROM dunlin.sinks"))


def check_table(cluster, column, rights):
    upgrade = begin_with_release(cluster)
    pair = Pair(cluster)
    pair.postgres.must(f"CREATE TABLE copy (id int PRIMARY KEY, v {column})", "CREATE USER writer")
    pair.postgres.must("GRANT ALL ON SCHEMA public TO writer", "GRANT ALL ON copy TO writer")
    pair.postgres.must("REVOKE ALL ON DATABASE postgres FROM PUBLIC", f"GRANT {rights} ON DATABASE postgres TO writer")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, v NUMERIC(10, 2))", "INSERT INTO t VALUES (1, 1)")
    cluster.must(pair.sink("t").replace("name = 'postgres'", "name = 'writer'"))
    pair.await_running("k")
    upgrade()
    pair.expect_equal("k", "SELECT id FROM t ORDER BY 1", "SELECT id FROM copy ORDER BY 1")


def test(cluster, kafka):
    check_view(cluster, kafka, "false")


def test_control_without_temporary_tables(cluster):
    check_table(cluster, "numeric", "CONNECT")


def test_control_with_money(cluster):
    check_table(cluster, "money", "ALL")


def test_control(cluster, kafka):
    check_view(cluster, kafka, "true")


def test_control_table(cluster):
    check_table(cluster, "numeric", "ALL")
