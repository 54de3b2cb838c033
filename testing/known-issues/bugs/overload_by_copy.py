"""Forty clients send COPYs as fast as they can to the smallest heaps. Input must be refused, and no node may stop."""

import io
import itertools
import random
import time
from contextlib import closing

import pytest
from rig import spawn

SIZES = (100, 100, 3_000, 3_000, 3_000, 30_000, 30_000, 150_000)


@pytest.mark.race
def test(cluster):
    cluster.found(4)
    cluster.must(
        "CREATE TABLE o (b INT, i INT, m INT, pad TEXT, PRIMARY KEY (b, i))",
        "CREATE MATERIALIZED VIEW counts AS SELECT b, count(*) FROM o GROUP BY b",
        "CREATE MATERIALIZED VIEW groups AS SELECT m, b / 10 AS ten, count(DISTINCT i), max(pad) FROM o GROUP BY 1, 2",
        "CREATE MATERIALIZED VIEW pairs AS SELECT x.b, count(*) FROM o x JOIN o y ON y.b=x.b AND y.i=x.m GROUP BY 1",
    )
    texts = {size: "".join(f"@\t{i}\t{i % 100}\tpad{i * 7919}{'pad' * 5}\n" for i in range(size)) for size in SIZES}
    numbers, end = itertools.count(), time.monotonic() + 90

    def send(node):
        while time.monotonic() < end and not cluster.stopped():
            with closing(cluster.session(node)) as session:
                rows = texts[random.choice(SIZES)].replace("@", str(next(numbers)))
                if session.copy("COPY o FROM STDIN", io.StringIO(rows), seconds=120).error:
                    time.sleep(0.3)

    for client in [spawn(send, number % 4) for number in range(40)]:
        client.result()
    cluster.expect_all_live("the overload")
