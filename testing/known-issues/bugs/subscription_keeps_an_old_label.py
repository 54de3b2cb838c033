"""A TEXT column must hold the label that PostgreSQL shows, or the subscription must stall."""


def test(cluster, postgres):
    cluster.found()
    postgres.session.must("CREATE TYPE mood AS ENUM ('calm')", "CREATE TABLE t (id INT PRIMARY KEY, v mood)")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
    postgres.subscribe()
    cluster.must("ALTER SUBSCRIPTION s DISABLE")
    postgres.session.must(
        "ALTER TYPE mood ADD VALUE 'new'",
        "INSERT INTO t VALUES (1, 'new')",
        "ALTER TYPE mood RENAME VALUE 'new' TO 'glad'",
    )
    cluster.must("ALTER SUBSCRIPTION s ENABLE")
    postgres.expect_equal_or_stalled("SELECT id, v FROM t")
