"""A transaction may write a table and replace a view over it twice (TD1). This worked on 5074c773."""

import rig


def run(cluster, factors):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)", "INSERT INTO pay VALUES (8, 0), (9, 5)")
    cluster.must("CREATE MATERIALIZED VIEW fees AS SELECT id, 200 / cents AS fee FROM pay")
    author = cluster.session(1)
    author.must("BEGIN", "INSERT INTO pay VALUES (1, 10)")
    for factor in factors:
        author.must(f"CREATE OR REPLACE MATERIALIZED VIEW fees AS SELECT id, {factor} / cents AS fee FROM pay")
    answer = author.ask("COMMIT")
    rig.expect(not answer.error, f"COMMIT gave {answer}, and the next statement {author.ask('SELECT 1')}")


def test(cluster):
    run(cluster, [300, 400])


def test_control(cluster):
    run(cluster, [400])
