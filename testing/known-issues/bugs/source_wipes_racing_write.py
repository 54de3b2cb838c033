"""Records leave a column out while another writer first sets it. A value that was saved must stay."""

import functools
import random
import time

import pytest
from rig import expect, until

KEYS = 2000


@pytest.mark.race
def test(cluster, kafka):
    cluster.found(heap="512m")
    kafka.create("patches")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
    cluster.load("t", "i, 0, NULL", 10 * KEYS, KEYS)
    kafka.source("t", "patches", "upsert")
    for first in range(0, 10 * KEYS, KEYS):
        keys = f"id >= {first} AND id < {first + KEYS}"
        kafka.send_all("patches", {str(key): {"a": 1} for key in range(first, first + KEYS)})
        time.sleep(random.random() * 0.1)
        cluster.must(f"UPDATE t SET b = 1 WHERE {keys}")
        done = f"SELECT 1 FROM dunlin.sources WHERE next_offset = {first + KEYS}"
        assert until(functools.partial(cluster.must, done), 60)
        [(wiped,)] = cluster.must(f"SELECT count(*) FROM t WHERE {keys} AND b IS NULL")
        expect(not wiped, f"{wiped} saved values were wiped")
