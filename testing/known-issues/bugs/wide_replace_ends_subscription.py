"""A replace that changes every row of a view of few, wide rows must give its subscriber the difference."""

from rig import expect

ROWS = 20_000
VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, note, id + {} AS n FROM t"


def test(cluster):
    cluster.found(3, "--shards-per-node", "1")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", VIEW.format(1))
    cluster.load("t", "i, repeat(md5(i::text), 50)", ROWS, 1000)
    [(version, *_)] = cluster.must("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v WITHOUT SNAPSHOT; FETCH 1 FROM c")
    assert not cluster.ask(VIEW.format(2), seconds=300).error
    answer = cluster.insist(f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v AFTER {version}; FETCH 10 FROM c")
    expect(answer.error != "72000", f"AFTER gives {answer}")
    assert not answer.error
