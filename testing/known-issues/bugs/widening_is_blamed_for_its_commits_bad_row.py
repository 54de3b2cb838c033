"""A widening is not blamed for a row that is an error under the old query version too (MG2). This worked on 5074c773."""

import rig

INSERT, WIDEN = "INSERT INTO pay VALUES (2, 0)", "ALTER TABLE pay ALTER cents TYPE BIGINT"


def run(cluster, texts):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)", "INSERT INTO pay VALUES (1, 10)")
    cluster.must("CREATE MATERIALIZED VIEW shares AS SELECT id, 100 / cents AS share FROM pay")
    for text in texts:
        answer = cluster.insist(text)
        rig.expect(not answer.error, f"it gave {answer}")


def test(cluster):
    run(cluster, [f"{INSERT}; {WIDEN}"])


def test_control(cluster):
    run(cluster, [INSERT, WIDEN])
