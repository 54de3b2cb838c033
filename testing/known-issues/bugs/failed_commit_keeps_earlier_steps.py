"""A transaction drops a view and creates it again, and the build fails. The old view must stay."""

from rig import expect


def test(cluster):
    cluster.found(heap="600m")
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT)",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 6000) i",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t",
    )
    session = cluster.session()
    session.must(
        "BEGIN",
        "DROP MATERIALIZED VIEW v",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t, generate_series(1, id * 100000)",
    )
    commit = session.ask("COMMIT", seconds=120)
    assert commit.error, "the view was built"
    answer = cluster.ask("TABLE v")
    expect(answer.rows == [(6000,)], f"after a COMMIT that gave {commit.error}, the old view gives {answer}")
