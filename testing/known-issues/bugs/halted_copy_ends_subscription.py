"""A disk is full for a while, as a replace copies the rows of a subscribed view. The subscriber must get the difference."""

import pytest
from rig import expect, spawn, until
from rig.disks import SmallDisk

ROWS = 300_000
VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT note, count(*) + {} AS n FROM t GROUP BY note"
SECOND_QUERY = "SELECT state FROM dunlin.queries WHERE query_version = 2"


@pytest.mark.race
def test(cluster):
    disk = SmallDisk(cluster, 2, megabytes=600)
    cluster.found(4)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", VIEW.format(1))
    cluster.load("t", "i, repeat(md5(i::text), 4)", ROWS, 20_000)
    subscriber = cluster.session(1)
    subscriber.must("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v WITHOUT SNAPSHOT", "FETCH 1 FROM c")
    spawn(cluster.ask, VIEW.format(2), node=3, seconds=300)
    assert until(lambda: cluster.ask(SECOND_QUERY).rows, 60, pause=0.02)
    # An author that is still there cancels its replace on a full disk.
    cluster.kill(3)
    disk.take_all_but(megabytes=24)
    assert until(lambda: cluster.ask(SECOND_QUERY).rows == [("live",)], 300)
    disk.take_all_but(megabytes=600)
    replaced = 0
    while replaced < ROWS:
        answer = subscriber.ask("FETCH 50000 FROM c")
        expect(answer.error != "72000", f"the subscription ended with {answer}")
        assert not answer.error
        replaced += sum(row[2] == "replace" for row in answer.rows)
