"""A refill deletes rows that come back, and must not cascade to a sibling partition or a hidden row."""

from rig import expect, until
from scenes.pair import Pair

NO_TEMPORARY = (
    "CREATE USER plain",
    "GRANT ALL ON SCHEMA public TO plain",
    "GRANT ALL ON copy TO plain",
    "REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC",
)


def start(pair, user="postgres", columns="*"):
    pair.cluster.must(pair.sink("t").replace("username = 'postgres'", f"username = '{user}'"))
    assert agrees(pair, columns), pair.state("k")


def agrees(pair, columns="*"):
    return until(
        lambda: pair.agree(f"SELECT {columns} FROM t ORDER BY 1", f"SELECT {columns} FROM copy ORDER BY 1"), 20
    )


STAFF = "id int, region int, boss int, boss_region int, rank int, PRIMARY KEY (id, region), UNIQUE (region, rank)"
BOSS = "FOREIGN KEY (boss, boss_region) REFERENCES {} ON DELETE CASCADE"
PARTITION = "CREATE TABLE copy PARTITION OF staff FOR VALUES IN (1)"
SIBLING = (
    f"CREATE TABLE staff ({STAFF}, {BOSS.format('staff')}) PARTITION BY LIST (region)",
    PARTITION,
    "CREATE TABLE other PARTITION OF staff FOR VALUES IN (2)",
)
HIDDEN = (
    f"CREATE TABLE copy ({STAFF}, {BOSS.format('copy')})",
    "ALTER TABLE copy ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY p ON copy USING (region = 1)",
    "CREATE VIEW other AS SELECT * FROM copy WHERE region = 2",
)


def run(cluster, schema, swaps=False):
    pair = Pair(cluster)
    pair.postgres.must(*schema, *NO_TEMPORARY)
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, region INT, boss INT, boss_region INT, rank INT)",
        "INSERT INTO t VALUES (1, 1, NULL, NULL, 1), (2, 1, NULL, NULL, 2)",
    )
    start(pair, "postgres" if swaps else "plain")
    pair.postgres.must("INSERT INTO other VALUES (9, 2, 1, 1)")
    if swaps:
        cluster.must("UPDATE t SET rank = 3 - rank")
    else:
        pair.postgres.must("VACUUM FULL copy")
        cluster.must("INSERT INTO t VALUES (3, 1, NULL, NULL, 3)")
    own = ("TABLE t ORDER BY 1", "SELECT * FROM copy WHERE region = 1 ORDER BY 1")
    assert until(lambda: pair.is_stalled("k") or pair.agree(*own), 60)
    expect(
        pair.postgres.must("TABLE other"), f"its boss has stayed, but the row is gone. The sink shows {pair.state('k')}"
    )


def test_sibling_partition_at_a_swap(cluster):
    run(cluster, SIBLING, swaps=True)


def test_row_that_a_policy_hides(cluster):
    run(cluster, HIDDEN)
