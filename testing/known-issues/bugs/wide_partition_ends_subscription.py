"""A correction that revises every row of a running total over wide rows must reach its subscriber."""

from rig import expect


def run(cluster, rows):
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, note TEXT, amount INT)",
        "CREATE MATERIALIZED VIEW v AS SELECT id, note, sum(amount) OVER (ORDER BY id) AS total FROM t",
    )
    cluster.load("t", "i, repeat(md5(i::text), 32), 1", rows, 1000)
    subscriber = cluster.session(1)
    subscriber.must("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v WITHOUT SNAPSHOT", "FETCH 1 FROM c")
    cluster.must("UPDATE t SET amount = 2 WHERE id = (SELECT min(id) FROM t)")
    replaced = 0
    while replaced < rows:
        answer = subscriber.ask("FETCH 50000 FROM c")
        expect(answer.error != "55000", f"the subscription ended with {answer}")
        assert not answer.error
        replaced += sum(row[2] == "replace" for row in answer.rows)


def test(cluster):
    run(cluster, 80_000)


def test_control(cluster):
    run(cluster, 30_000)
