"""A materialized view equals its query after a view under its quoted function gains a column (B4)."""

from rig import expect


def run(cluster, column):
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, x INT, y INT)",
        "CREATE TABLE u (id INT PRIMARY KEY)",
        "INSERT INTO t VALUES (1, 10, 5)",
        "INSERT INTO u VALUES (1)",
        "CREATE MATERIALIZED VIEW v AS SELECT id, x, y FROM t",
        "CREATE FUNCTION f(k INT) RETURNS INT LANGUAGE SQL STABLE AS 'select x from v where id = k'",
        "CREATE MATERIALIZED VIEW m AS SELECT id, f(id) r FROM u",
    )
    cluster.ask(f"CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, x, y, y {column} FROM t")
    kept, fresh = cluster.must("SELECT r FROM m"), cluster.must("SELECT f(id) FROM u")
    expect(kept == fresh, f"the view has {kept}, and its query gives {fresh}")


def test(cluster):
    run(cluster, "k")


def test_control(cluster):
    run(cluster, "z")
