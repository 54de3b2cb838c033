"""A replace whose commit has rows is refused for a bad row that is saved during its backfill (TD5)."""

import rig

VIEW = "MATERIALIZED VIEW shares AS SELECT id, md5(id::text) AS tag, {} AS share FROM pay"


def run(cluster, first):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)")
    cluster.load("pay", "i, 10", 240_000, 15_000)
    cluster.must("CREATE " + VIEW.format("cents") + " WHERE id < 10")
    author, other = cluster.session(1), cluster.session(2)
    author.must("BEGIN", first, "CREATE OR REPLACE " + VIEW.format("100 / cents"))
    commit = rig.spawn(author.ask, "COMMIT")

    def is_building():
        return other.must("SELECT 1 FROM dunlin.queries WHERE state <> 'live'")

    assert rig.until(is_building, 30, 0.005)
    other.must("INSERT INTO pay VALUES (-1, 0)")
    assert other.must("SELECT share FROM shares WHERE id = -1") == [(0,)] and is_building()
    answer, read = commit.result(), cluster.ask("SELECT sum(share) FROM shares")
    rig.expect(not read.error, f"the replace gave {answer}, and the view now gives {read}")


def test(cluster):
    run(cluster, "UPDATE pay SET cents = 5 WHERE id = 1")


def test_control(cluster):
    run(cluster, "SELECT 1")
