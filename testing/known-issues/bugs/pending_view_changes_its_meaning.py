"""A view that a transaction has read commits with the meaning that it had, or not at all (MG2, TD1)."""

import rig


def run(cluster, column):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT, other INT)", "INSERT INTO pay VALUES (1, 250)")
    cluster.must("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM pay")
    author = cluster.session(1)
    author.must("BEGIN", "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(cents) / 100 AS n FROM pay")
    seen = author.must("SELECT n FROM total")
    cluster.ask(f"ALTER TABLE pay ALTER {column} TYPE BIGINT")
    answer = author.ask("COMMIT")
    rows = cluster.must("SELECT n FROM total")
    rig.expect(answer.error or rows == seen, f"its author read {seen}, and committed {rows}")


def test(cluster):
    run(cluster, "cents")


def test_control(cluster):
    run(cluster, "other")
