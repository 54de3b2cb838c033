"""One corrected row floods a view, which is built again. A subscriber that was away must be able to resume."""

from rig import expect

ROWS = 600_000


def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, currency INT, note TEXT)",
        "CREATE TABLE rates (currency INT PRIMARY KEY, rate INT)",
        "INSERT INTO rates VALUES (0, 1)",
        "CREATE MATERIALIZED VIEW v AS SELECT id, note, rate FROM pay JOIN rates USING (currency)",
    )
    cluster.load("pay", "i, 0, repeat(md5(i::text), 4)", ROWS, 5000)
    cluster.must("SELECT count(*) FROM v")
    [(version, *_)] = cluster.must("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v WITHOUT SNAPSHOT; FETCH 1 FROM c")
    cluster.must("UPDATE rates SET rate = 2")
    assert cluster.insist("SELECT sum(rate) FROM v", seconds=400).rows == [(2 * ROWS,)]
    answer = cluster.insist(f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v AFTER {version}; FETCH 10 FROM c")
    expect(answer.error not in ("72000", "55000"), f"AFTER gives {answer}")
    assert not answer.error
