"""A parent's rename takes a refill, which joins later versions into a swap. That deletes and inserts rows that stay."""

from rig import expect, until
from scenes.pair import Pair

QUERIES = ("SELECT id, code, parent, rank FROM t ORDER BY 1", "SELECT id, code, parent, rank FROM copy ORDER BY 1")
RENAME = "BEGIN; UPDATE t SET code = 'x' WHERE code = 'a'; UPDATE t SET parent = 'x' WHERE parent = 'a'; COMMIT"
SWAP_IN_STEPS = [f"UPDATE t SET rank = {rank} WHERE id = {row}" for row, rank in ((3, 0), (4, 3), (3, 4))]
SERIALS = "SELECT id, nr FROM copy ORDER BY 1"


def run(cluster, versions, has_notes=False):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, code text UNIQUE, parent text, rank int UNIQUE, nr serial)",
        "ALTER TABLE copy ADD FOREIGN KEY (parent) REFERENCES copy (code) ON UPDATE CASCADE",
    )
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, code TEXT, parent TEXT, rank INT)",
        "INSERT INTO t VALUES (1, 'a', NULL, 1), (2, 'b', NULL, 2), (3, 'c', 'a', 3), (4, 'd', 'b', 4)",
    )
    pair.start_sink("t")
    assert until(lambda: pair.agree(*QUERIES), 30)
    if has_notes:
        pair.postgres.must("CREATE TABLE notes (id int REFERENCES copy)", "INSERT INTO notes VALUES (4)")
    before = pair.postgres.must(SERIALS)
    # The lock only makes sure that all versions are there before the sink has delivered the first.
    holder = pair.connect()
    holder.must("BEGIN", "LOCK TABLE copy IN SHARE MODE")
    cluster.must(*versions)
    holder.must("COMMIT")
    expect(until(lambda: pair.agree(*QUERIES), 15), pair.report("k", *QUERIES))
    after = pair.postgres.must(SERIALS)
    expect(after == before, f"the serials were {before} and are {after}. The sink shows {pair.state('k')}")


def test(cluster):
    run(cluster, [RENAME, *SWAP_IN_STEPS])


def test_stall_if_a_row_refers(cluster):
    run(cluster, [RENAME, *SWAP_IN_STEPS], has_notes=True)


def test_control(cluster):
    run(cluster, SWAP_IN_STEPS, has_notes=True)
