"""Rows have moved from b to a, in no order of their keys. A new source of b must catch up at about its usual pace."""

from rig import expect, until
from scenes.feed import await_offset, status
from scenes.shop import Shop

ROWS = 150_000


def load(cluster, kafka, into):
    cluster.found()
    shop = Shop(kafka)
    shop.move_rows(ROWS)
    shop.follow("a", "t")
    await_offset(cluster, "a_in", ROWS)
    shop.follow("b", into)
    is_done = until(lambda: status(cluster, "b_in")[1] == 2 * ROWS, 60)
    expect(is_done, f"after 60 s it has read {status(cluster, 'b_in')[1]} of {2 * ROWS} records")


def test(cluster, kafka):
    load(cluster, kafka, "t")


def test_control(cluster, kafka):
    load(cluster, kafka, "own")
