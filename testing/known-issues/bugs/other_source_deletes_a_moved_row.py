"""Two of a database's tables feed one. A row that has moved from a to b must stay."""

from rig import expect
from scenes.feed import await_offset
from scenes.shop import Shop


def move(cluster, kafka, deleted_in):
    cluster.found()
    shop = Shop(kafka)
    shop.follow("a", "t")
    shop.follow("b", "t")
    shop.commit(1, "a", "c", 1)
    shop.commit(3, "b", "c", 2)
    await_offset(cluster, "b_in", 1)
    shop.commit(deleted_in, "a", "d", 1)
    await_offset(cluster, "a_in", 2)
    expect(cluster.must("TABLE t") == [(1, 2)], "the row has gone")


def test_inserted_first(cluster, kafka):
    move(cluster, kafka, 4)


def test_control(cluster, kafka):
    move(cluster, kafka, 2)
