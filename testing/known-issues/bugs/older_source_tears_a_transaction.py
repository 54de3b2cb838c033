"""After an upgrade, a transaction must show whole even if its connector renames its topics."""

from rig import expect
from scenes.feed import await_offset
from scenes.shop import Shop, before_an_upgrade


def send_half(cluster, shop):
    with before_an_upgrade(cluster):
        shop.follow("a", "a")
        shop.follow("b", "b")
    shop.event(1, "a", "c", 5)
    shop.end(1, "a", "b")
    await_offset(cluster, "a_in", 1)
    expect(not cluster.must("TABLE a"), "half of the transaction shows")


def test(cluster, kafka):
    send_half(cluster, Shop(kafka, "routed_"))


def test_control(cluster, kafka):
    send_half(cluster, Shop(kafka))
