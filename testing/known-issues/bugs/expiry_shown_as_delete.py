"""Rows that expire at the position of a replace must reach the view's subscriber as `expire`. Nobody deletes any."""

import io
import itertools
import random
import time

import pytest
from rig import expect, spawn, until

VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, at FROM pay WHERE id > {}"


@pytest.mark.race
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '5 seconds')",
        VIEW.format(0),
        "INSERT INTO pay SELECT g, now() + g * INTERVAL '50 ms' FROM generate_series(1, 1000) g",
    )
    lines, author = io.BytesIO(), cluster.session()
    spawn(cluster.session(1).copy, "COPY (SUBSCRIBE v) TO STDOUT", lines, seconds=120)
    assert until(lambda: b"progress" in lines.getvalue(), 30)
    numbers, end = itertools.count(1), time.monotonic() + 45
    while time.monotonic() < end:
        author.must(VIEW.format(-next(numbers)))
        time.sleep(random.random() * 0.04)
        expect(b"\tdelete\t" not in lines.getvalue(), "expired rows left the view as `delete`")
    assert b"\texpire\t" in lines.getvalue()
