"""With the example's connector, a value must arrive, or its source must have a reject."""

import pytest
from rig import expect, until

CASES = {"generated": "INT GENERATED ALWAYS AS (id * 2) STORED", "dimensions": "INT[] DEFAULT '{{1}, {2}}'"}


@pytest.mark.parametrize("case", CASES)
def test(cluster, kafka, debezium, case):
    cluster.found()
    debezium.postgres.must("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    debezium.start("t")
    debezium.follow("t", "id INT PRIMARY KEY")
    cluster.must("ALTER TABLE t ADD COLUMN v JSONB")
    debezium.postgres.must(f"ALTER TABLE t ADD COLUMN v {CASES[case]}", "INSERT INTO t VALUES (2)")
    assert until(lambda: debezium.agrees("SELECT count(*) FROM t") or kafka.is_flagged("t"), 60)
    [(value,)] = cluster.must("SELECT coalesce(v::text, 'null') FROM t WHERE id = 2") or [("",)]
    expect("null" not in value or kafka.is_flagged("t"), f"the row has {value}, and there is no reject")
