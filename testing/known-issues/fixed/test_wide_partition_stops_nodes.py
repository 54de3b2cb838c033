"""A correction under a running total whose changes cannot fit may end its subscription, but stops no node."""

import pytest

ROWS = 72_000


@pytest.mark.heavy
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, note TEXT, amount INT)",
        "CREATE MATERIALIZED VIEW v AS SELECT id, note, sum(amount) OVER (ORDER BY id) AS total FROM t",
    )
    cluster.load("t", "i, repeat(md5(i::text), 32), 1", ROWS, 1000)
    subscriber = cluster.session(1)
    subscriber.must("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v WITHOUT SNAPSHOT", "FETCH 1 FROM c")
    cluster.must("UPDATE t SET amount = 2 WHERE id = (SELECT min(id) FROM t)")
    replaced = 0
    while replaced < ROWS and not (answer := subscriber.ask("FETCH 50000 FROM c")).error:
        replaced += sum(row[2] == "replace" for row in answer.rows)
    assert not answer.error or answer.error == "55000", answer
    cluster.must("INSERT INTO t VALUES (1000000, '', 1)")
    assert all(process.poll() is None for process in cluster.processes.values())
