"""After an upgrade, a source must not wait for a part of a transaction that another has saved."""

from confluent_kafka import TopicPartition
from rig import expect, until
from scenes.feed import await_offset, status
from scenes.shop import Shop, before_an_upgrade


def catch_up(cluster, kafka, first_kept):
    shop = Shop(kafka)
    with before_an_upgrade(cluster):
        shop.follow("a", "a")
        shop.follow("b", "b")
        cluster.must("ALTER SOURCE b_in SET (unchecked = 'transactions')")
        shop.event(1, "b", "c", -5)
        assert until(lambda: status(cluster, "b_in")[1] == 1, 60)
        for deleted in kafka.admin.delete_records([TopicPartition("shop.public.b", 0, first_kept)]).values():
            deleted.result()
    shop.event(1, "a", "c", 5)
    shop.end(1, "a", "b")
    await_offset(cluster, "a_in", 1)
    expect(cluster.must("TABLE a"), f"the source is {status(cluster, 'a_in')}")


def test(cluster, kafka):
    catch_up(cluster, kafka, 1)


def test_control(cluster, kafka):
    catch_up(cluster, kafka, 0)
