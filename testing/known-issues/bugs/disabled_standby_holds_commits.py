"""A commit in PostgreSQL must return, also if its only synchronous standby is a subscription that is disabled."""

from rig import expect, until
from scenes.pair import Pair


def run(cluster, order):
    pair = Pair(cluster)
    pair.postgres.must("CREATE TABLE t (id int PRIMARY KEY)")
    pair.subscribe("TABLE t")
    pair.postgres.must("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    standbys = "SELECT sync_state FROM pg_stat_replication"
    assert until(lambda: pair.postgres.must(standbys) == [("sync",)], 30)
    pair.postgres.must("CHECKPOINT")
    cluster.must(f"ALTER SUBSCRIPTION s {order}")
    assert order == "ENABLE" or until(lambda: not pair.postgres.must(standbys), 30)
    answer = pair.connect().ask("INSERT INTO t VALUES (1)", seconds=20)
    expect(not answer.error, f"the commit gives {answer}")


def test(cluster):
    run(cluster, "DISABLE")


def test_control(cluster):
    run(cluster, "ENABLE")
