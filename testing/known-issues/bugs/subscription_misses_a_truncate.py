"""The table must equal PostgreSQL's, or its subscription must stall."""

import pytest

TRANSACTIONS = {
    "new_partition": "CREATE TABLE t_2 PARTITION OF t FOR VALUES IN (2); INSERT INTO t VALUES (2); TRUNCATE t_2",
    "after_its_table": "TRUNCATE t; INSERT INTO t VALUES (1); TRUNCATE t_1",
}


@pytest.mark.parametrize("case", TRANSACTIONS)
def test(cluster, postgres, case):
    cluster.found()
    postgres.session.must(
        "CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1)",
    )
    postgres.subscribe()
    postgres.session.must(TRANSACTIONS[case])
    postgres.expect_equal_or_stalled("SELECT id FROM t")
