"""While the meters find that a view is too slow, no other client may wait over 2 s."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import expect

COLUMNS = ", ".join(f"max(length(md5(note || '{column}'))) AS c{column}" for column in range(900))


@pytest.mark.race
def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE ticks (n INT)")
    cluster.must("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM ticks")
    cluster.load("t", "i, md5(i::text)", 60_000, 15_000)
    other = cluster.session(1)
    with ThreadPoolExecutor() as threads:
        careless = threads.submit(cluster.ask, f"CREATE MATERIALIZED VIEW v AS SELECT {COLUMNS} FROM t")
        longest, end = 0.0, time.monotonic() + 10
        while (start := time.monotonic()) < end or not careless.done():
            other.must("INSERT INTO ticks VALUES (1)")
            # A read that has waited for too long gives up.
            assert other.ask("SELECT * FROM counted").error in ("", "57P03")
            longest = max(longest, time.monotonic() - start)
    expect(longest <= 2, f"another client waited {longest:.1f} s")
