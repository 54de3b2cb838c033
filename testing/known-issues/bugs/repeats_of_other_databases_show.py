"""A row must not go back to an earlier value when a killed connector sends its events again."""

from rig import expect
from scenes.feed import await_offset
from scenes.shop import Shop


def repeat(cluster, shop):
    cluster.found()
    shop.follow("a", "t")
    for transaction in (1, 2, 1):
        shop.commit(transaction, "a", "u", transaction)
    await_offset(cluster, "a_in", 3)
    expect(cluster.must("TABLE t") == [(1, 2)], "the row has its first value again")


def test(cluster, kafka):
    repeat(cluster, Shop(kafka, has_places=False))


def test_control(cluster, kafka):
    repeat(cluster, Shop(kafka))
