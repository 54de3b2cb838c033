"""A count of 200 rows of 3.5 MB must read each about once. It takes 3 GB of disk."""

import time
from pathlib import Path

import pytest
from rig import expect

ROWS, ROW_BYTES = 200, 3_500_000


@pytest.mark.race
def test(cluster):
    def bytes_read():
        return sum(int(Path(f"/proc/{each.pid}/io").read_text().split()[1]) for each in cluster.processes.values())

    cluster.found(3, "--shards-per-node", "1", heap="512m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    for key in range(ROWS):
        cluster.must(f"INSERT INTO t VALUES ({key}, '{key:08d}{'x' * ROW_BYTES}')")
    time.sleep(10)
    before = bytes_read()
    answer = cluster.ask("SELECT count(*) FROM t", seconds=100)
    times = (bytes_read() - before) / (ROWS * ROW_BYTES)
    expect(times < 20, f"the nodes read {times:.0f} times the table's size, and gave {answer}")
    assert answer.rows == [(ROWS,)]
