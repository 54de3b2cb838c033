"""Another table refers to a sink's table with a deferred foreign key, as Django makes them. While the sink waits for a
column, one row gives up a unique value, and another then takes it. No row goes."""

from rig import expect, until
from scenes.pair import Pair

ROWS = "SELECT id, desk FROM {} ORDER BY 1"


def run(cluster, steps):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, desk int UNIQUE)",
        "CREATE TABLE notes (person int REFERENCES copy DEFERRABLE INITIALLY DEFERRED)",
    )
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, desk INT)", "INSERT INTO t VALUES (1, 1), (2, 2)")
    pair.start_sink("t")
    assert until(lambda: pair.agree(ROWS.format("t"), ROWS.format("copy")), 30)
    pair.postgres.must("INSERT INTO notes VALUES (1)")
    cluster.must("ALTER TABLE t ADD COLUMN note TEXT")
    assert until(lambda: pair.is_stalled("k"), 30)
    cluster.must(*(f"UPDATE t SET desk = {desk} WHERE id = {key}" for key, desk in steps))
    pair.postgres.must("ALTER TABLE copy ADD COLUMN note text")
    expect(until(lambda: pair.agree(ROWS.format("t"), ROWS.format("copy")), 30), f"the sink shows {pair.state('k')}")


def test(cluster):
    run(cluster, [(2, 3), (1, 2)])


def test_control(cluster):
    run(cluster, [(2, 3), (1, 4)])
