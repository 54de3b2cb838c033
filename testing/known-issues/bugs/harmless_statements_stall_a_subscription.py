"""Statements whose every change PostgreSQL sends, and which the guide lists as no cause of a stall, must not stall."""

from rig import expect, until
from scenes.pair import Pair

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, old int, a int, b text); ALTER TABLE t DROP old"
PARTITIONED = """
    CREATE TABLE t (id int PRIMARY KEY, old int, a int, b text) PARTITION BY RANGE (id); ALTER TABLE t DROP old;
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100)"""
ATTACH = "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (100) TO (200)"

# The table, what is published, a statement in Dunlin, and statements in PostgreSQL.
CASES = {
    "savepoint": (PLAIN, "ALL TABLES", None, ["BEGIN; SAVEPOINT s; TRUNCATE t; COMMIT"]),
    "grants": (PLAIN, "ALL TABLES", None, ["TRUNCATE t", "GRANT SELECT ON t TO public"]),
    "two_truncated": (PARTITIONED, "ALL TABLES", None, ["CREATE TABLE later (k int PRIMARY KEY)", "TRUNCATE t, later"]),
    "column_list": (PARTITIONED, "TABLE t (id, a)", None, []),
    "empty_attached": (
        PARTITIONED,
        "TABLE t",
        None,
        ["CREATE TABLE high (LIKE t)", ATTACH, "INSERT INTO t VALUES (100)"],
    ),
    "added": (PLAIN + ", DROP b", "TABLE t", "ALTER TABLE added.t ADD n INT", ["ALTER TABLE t ADD n int"]),
}
CONTROLS = {
    "truncated": (PARTITIONED, "ALL TABLES", None, ["TRUNCATE t"]),
    "added": (PLAIN, "TABLE t", "ALTER TABLE added.t ADD n INT", ["ALTER TABLE t ADD n int"]),
}


def check(cluster, cases):
    pair, failed = Pair(cluster), {}
    for name, (table, published, here, there) in cases.items():
        pair.connect().must(f"CREATE DATABASE {name}")
        pair.postgres = pair.connect(name)
        pair.postgres.must(f"CREATE SCHEMA {name}", f"SET search_path = {name}", table)
        pair.postgres.must(f"CREATE PUBLICATION p FOR {published} WITH (publish_via_partition_root)")
        cluster.must(pair.subscription(database=name))
        pair.await_running("s")
        if here:
            cluster.must(here)
        pair.postgres.must(*there, "INSERT INTO t VALUES (1)")
        if not until(lambda: pair.agree(f"SELECT id FROM {name}.t ORDER BY 1"), 15):
            failed[name] = pair.state("s")
        cluster.must("DROP SUBSCRIPTION s")
    expect(not failed, f"these stalled: {list(failed)}: {failed}")


def test(cluster):
    check(cluster, CASES)


def test_control(cluster):
    check(cluster, CONTROLS)
