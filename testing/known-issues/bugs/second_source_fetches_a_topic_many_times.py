"""Rows have moved from b to a, in no order of their keys. A new source of b must fetch a's topic only a few times."""

from pathlib import Path

import pytest
from rig import expect, until
from scenes.feed import status
from scenes.shop import Shop

ROWS = 150_000


def sent_bytes(kafka):
    counts = dict(line.split(": ") for line in Path(f"/proc/{kafka.broker.pid}/io").read_text().splitlines())
    return int(counts["wchar"])


def load(cluster, kafka, is_shuffled):
    cluster.found()
    shop = Shop(kafka)
    shop.move_rows(ROWS, is_shuffled)
    shop.follow("a", "t")
    assert until(lambda: status(cluster, "a_in")[1] == ROWS, 300)
    stored = sum(file.stat().st_size for file in cluster.folder.glob("broker/shop.*/*.log"))
    before = sent_bytes(kafka)
    shop.follow("b", "t")
    assert until(lambda: status(cluster, "b_in")[1] == 2 * ROWS, 600)
    times = (sent_bytes(kafka) - before) / stored
    expect(times < 12, f"the broker sent {times:.0f} times the bytes of all topics")


# Even with the keys in order, the broker sends about five times those bytes.
@pytest.mark.race
def test(cluster, kafka):
    load(cluster, kafka, True)


def test_control(cluster, kafka):
    load(cluster, kafka, False)
