"""A row has moved from b to a, whose source has saved it. A new source of b must leave that row alone, or stall."""

import time
from contextlib import nullcontext

from rig import expect
from scenes.feed import await_offset, options
from scenes.shop import COLUMNS, Shop, before_an_upgrade

SKIP = "ALTER SOURCE a_in SET (start_offsets = '0:1')"


def run(cluster, kafka, start=None, statement="SELECT 1", has_junk=False):
    shop = Shop(kafka)
    shop.commit(1, "b", "c", 1)
    shop.commit(2, "b", "d", 1)
    shop.commit(3, "a", "c", 3)
    if has_junk:
        kafka.send("shop.public.a", {"id": 9}, {"junk": 1})
    with start or nullcontext(cluster.found()):
        source = options(kafka, "shop.public.a", "debezium", ", unchecked = 'transactions'")
        cluster.must(f"CREATE TABLE t {COLUMNS}", f"CREATE SOURCE a_in INTO t {source}")
        await_offset(cluster, "a_in", 1 + has_junk)
        cluster.must(statement)
    assert cluster.must("TABLE t") == [(1, 3)]
    shop.follow("b", "t")
    await_offset(cluster, "b_in", 2)
    time.sleep(2)
    expect(cluster.must("TABLE t") == [(1, 3)] or kafka.is_flagged("b"), "the moved row is gone, with no sign")


def test(cluster, kafka):
    run(cluster, kafka, before_an_upgrade(cluster), SKIP)


def test_control(cluster, kafka):
    run(cluster, kafka, statement=SKIP)


def test_control_last_record_is_no_event(cluster, kafka):
    run(cluster, kafka, has_junk=True)
