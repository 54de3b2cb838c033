"""A key is in two of a database's tables. The source of a skips that key's event, so only b's can bring it."""

from rig import expect
from scenes.feed import await_offset, options
from scenes.shop import COLUMNS, Shop


def test(cluster, kafka):
    cluster.found()
    shop = Shop(kafka)
    cluster.must(f"CREATE TABLE t {COLUMNS}")
    cluster.must("CREATE SOURCE a_in INTO t " + options(kafka, "shop.public.a", "debezium", ""))
    shop.commit(1, "b", "c", 5)
    # With no end, the event is not saved before the skip.
    shop.event(2, "a", "c", 6)
    cluster.must("ALTER SOURCE a_in SET (start_offsets = '0:1')")
    await_offset(cluster, "a_in", 1)
    assert not cluster.must("TABLE t")
    shop.follow("b", "t")
    await_offset(cluster, "b_in", 1)
    expect(cluster.must("TABLE t") or kafka.is_flagged("b"), "b's record is passed, but has no row and no reject")
