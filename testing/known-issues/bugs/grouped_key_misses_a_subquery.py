"""As in PostgreSQL, a subquery may read a column that a grouped primary key decides."""

from rig import expect


def run(cluster, keys):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)")
    answer = cluster.insist(f"SELECT id, (SELECT count(*) FROM t o WHERE o.id = t.n) FROM t GROUP BY {keys}")
    assert answer.error in ("", "42803"), answer
    expect(answer.rows == [(1, 1)], f"it gave {answer}")


def test(cluster):
    run(cluster, "id")


def test_control(cluster):
    run(cluster, "id, n")
