"""With the example's connector, a value must arrive, or its source must have a reject."""

import pytest
from rig import expect, until

CASES = {"generated": "INT GENERATED ALWAYS AS (id * 2) STORED", "intervals": "INTERVAL[] DEFAULT '{1 day}'"}


@pytest.mark.parametrize("case", CASES)
def test(cluster, kafka, debezium, case):
    cluster.found()
    debezium.postgres.must(f"CREATE TABLE t (id INT PRIMARY KEY, v {CASES[case]})", "INSERT INTO t VALUES (1)")
    debezium.start("t")
    debezium.follow("t", "id INT PRIMARY KEY, v JSONB")
    debezium.postgres.must("INSERT INTO t VALUES (2)")
    assert until(lambda: debezium.agrees("SELECT count(*) FROM t") or kafka.is_flagged("t"), 60)
    wiped = cluster.must("SELECT id FROM t WHERE v IS NULL")
    expect(not wiped or kafka.is_flagged("t"), f"the rows {wiped} have NULL, and there is no reject")
