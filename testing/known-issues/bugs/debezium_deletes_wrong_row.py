"""Each table must equal PostgreSQL's, or its source must have a reject."""

import pytest
from rig import expect, until

# For each, the columns, what fills them, and the change. The index is chosen after the connector has started.
CASES = {
    "deferred_key": (
        "id INT PRIMARY KEY DEFERRABLE, code TEXT",
        "INSERT INTO t VALUES (1, 'a'), (2, 'a'), (3, 'a')",
        "UPDATE t SET id = id + 1",
    ),
    "index_has_its_default": (
        "id INT PRIMARY KEY, code TEXT NOT NULL UNIQUE DEFAULT 'main'",
        "INSERT INTO t VALUES (0, 'zero'), (1, 'main')",
        "ALTER TABLE t REPLICA IDENTITY USING INDEX t_code_key; DELETE FROM t WHERE id = 1",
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
