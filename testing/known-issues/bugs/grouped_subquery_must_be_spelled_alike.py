"""GROUP BY matches a subquery of the select list by what it means, as PostgreSQL does (SQ1)."""

from rig import expect


def run(cluster, table):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)")
    answer = cluster.ask(
        f"SELECT (SELECT n FROM t o WHERE o.id = t.n) FROM t GROUP BY (SELECT o.n FROM {table} o WHERE o.id = t.n)"
    )
    expect(answer.rows == [(1,)], f"it gave {answer}")


def test(cluster):
    run(cluster, "public.t")


def test_control(cluster):
    run(cluster, "t")
