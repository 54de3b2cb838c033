"""With the example's connector, each table must equal PostgreSQL's, or its source must have a reject."""

import pytest
from rig import expect, until

BY_CODE = "ALTER TABLE t REPLICA IDENTITY USING INDEX t_code_key"
CASES = {
    "deferred_key": (
        "id INT PRIMARY KEY DEFERRABLE, code TEXT",
        "ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')",
        "UPDATE t SET id = id + 1",
    ),
    "index_has_its_default": (
        "id INT PRIMARY KEY, code TEXT NOT NULL UNIQUE DEFAULT 'main'",
        BY_CODE + "; INSERT INTO t VALUES (0, 'zero'), (1, 'main')",
        "DELETE FROM t WHERE id = 1",
    ),
    "index_has_zero": (
        "id INT PRIMARY KEY, code INT NOT NULL UNIQUE",
        BY_CODE + "; INSERT INTO t VALUES (5, 0), (6, 1)",
        "DELETE FROM t WHERE id = 5",
    ),
}
ROWS = "SELECT id, code::text FROM t WHERE id < 99 ORDER BY id"


@pytest.mark.parametrize("case", CASES)
def test(cluster, kafka, debezium, case):
    columns, fill, change = CASES[case]
    cluster.found()
    debezium.postgres.must(f"CREATE TABLE t ({columns})", fill)
    debezium.start("t")
    debezium.follow("t", "id INT PRIMARY KEY, code TEXT")
    assert until(lambda: debezium.agrees(ROWS), 60)
    debezium.postgres.must(change, "INSERT INTO t VALUES (99, '99')")
    assert until(lambda: cluster.must("SELECT 1 FROM t WHERE id = 99"), 60)
    expect(debezium.agrees(ROWS) or kafka.is_flagged("t"), f"{cluster.must(ROWS)}, for {debezium.postgres.must(ROWS)}")
