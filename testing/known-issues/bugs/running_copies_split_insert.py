"""Running nodes' folders are copied around an INSERT. The restored cluster must not serve a part of it."""

import os
import shutil
import subprocess
import time

import pytest
from rig import expect

NODES = range(5)
COUNTS = "SELECT count(*) FROM t GROUP BY batch"


@pytest.mark.race
def test(cluster):
    def copy(batch, nodes):
        for node in nodes:
            subprocess.run(["cp", "-a", cluster.data(node), f"{cluster.data(node)}.{batch}"], check=False)

    def insert(batch):
        cluster.must(f"INSERT INTO t SELECT {100 * batch} + n, {batch} FROM generate_series(1, 100) n")
        time.sleep(0.2)

    cluster.found(5)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, batch INT)")
    early = min(cluster.groups().items())[1]
    insert(0)
    for batch in (1, 2, 3):
        time.sleep(3.3)
        copy(batch, early)
        insert(batch)
        copy(batch, set(NODES) - set(early))
    for batch in (1, 2, 3):
        cluster.kill(*NODES)
        for node in NODES:
            shutil.rmtree(cluster.data(node))
            os.rename(f"{cluster.data(node)}.{batch}", cluster.data(node))
        cluster.start(*NODES)
        counts = cluster.insist(COUNTS, seconds=30).rows
        expect(set(counts) <= {(100,)}, f"INSERTs of 100 rows now have {counts}")
