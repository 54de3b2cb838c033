"""A replace that changes every row of a large view, and keeps its aggregate, must give its subscriber the difference."""

from rig import expect

ROWS = 300_000
VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT note, count(*) + {} AS n FROM t GROUP BY note"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", VIEW.format(1))
    cluster.load("t", "i, repeat(md5(i::text), 4)", ROWS, 20_000)
    subscriber = cluster.session(1)
    subscriber.must("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v WITHOUT SNAPSHOT", "FETCH 1 FROM c")
    assert not cluster.ask(VIEW.format(2), seconds=300).error
    replaced = 0
    while replaced < ROWS:
        answer = subscriber.ask("FETCH 50000 FROM c")
        expect(answer.error != "72000", f"the subscription ended with {answer}")
        assert not answer.error
        replaced += sum(row[2] == "replace" for row in answer.rows)
