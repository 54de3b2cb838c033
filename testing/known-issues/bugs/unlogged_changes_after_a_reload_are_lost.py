"""What a truncating transaction updates or deletes while its table is unlogged arrives, or stalls the subscription."""

import pytest
from scenes.pair import Pair


def check(cluster, change):
    pair = Pair(cluster)
    pair.postgres.must("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)")
    pair.subscribe("ALL TABLES")
    pair.postgres.must(f"BEGIN; TRUNCATE t; INSERT INTO t VALUES (2, 2), (3, 3); {change}; COMMIT")
    pair.expect_equal_or_stalled("s", "SELECT * FROM t ORDER BY 1")


@pytest.mark.parametrize("change", ["UPDATE t SET v = v * 100", "DELETE FROM t WHERE id = 2"], ids=["update", "delete"])
def test(cluster, change):
    check(cluster, f"ALTER TABLE t SET UNLOGGED; {change}; ALTER TABLE t SET LOGGED")


def test_control(cluster):
    check(cluster, "UPDATE t SET v = v * 100")
