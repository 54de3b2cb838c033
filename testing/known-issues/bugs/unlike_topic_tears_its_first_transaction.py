"""Connect renames only the topic of b, which has had no event. Its first transaction must show whole."""

from rig import expect
from scenes.feed import await_offset
from scenes.shop import COLUMNS, Shop


def send_half(cluster, kafka, topic):
    cluster.found()
    shop = Shop(kafka)
    kafka.create("elsewhere")
    shop.follow("a", "a")
    cluster.must(f"CREATE TABLE b {COLUMNS}")
    kafka.source("b", topic, "debezium")
    shop.event(1, "a", "c", 5)
    shop.end(1, "a", "b")
    await_offset(cluster, "a_in", 1)
    expect(not cluster.must("TABLE a"), "half of the transaction shows")


def test(cluster, kafka):
    send_half(cluster, kafka, "elsewhere")


def test_control(cluster, kafka):
    send_half(cluster, kafka, "shop.public.b")
