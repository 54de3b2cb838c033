"""A set-up that CREATE SOURCE now refuses stalls at the upgrade, and keeps its position and its rows."""

from rig import until
from rig.releases import released_launcher
from scenes.feed import status
from scenes.shop import COLUMNS, Shop, before_an_upgrade


def await_stall(cluster, source, offset, cause):
    def has_stalled():
        state, next_offset, error = status(cluster, source)
        return (state, next_offset) == ("stalled", offset) and cause in error

    assert until(has_stalled, 60), status(cluster, source)


def test(cluster, kafka):
    shop = Shop(kafka)
    kafka.create("untold")
    with before_an_upgrade(cluster):
        for table, into in (("a", "shared"), ("b", "shared")):
            shop.follow(table, into)
        cluster.must(f"CREATE TABLE waived {COLUMNS}", f"CREATE TABLE untold {COLUMNS}")
        kafka.source("waived", "shop.public.a", "debezium", ", unchecked = 'key, transactions'")
        kafka.source("untold", "untold", "debezium")
        for source in ("a_in", "b_in"):
            cluster.must(f"ALTER SOURCE {source} SET (unchecked = 'transactions')")
        shop.commit(1, "a", "c", 1)
        assert until(lambda: status(cluster, "a_in")[1] == status(cluster, "waived_in")[1] == 1, 60)
    shop.commit(2, "a", "u", 2)
    await_stall(cluster, "a_in", 1, "UNION ALL")
    await_stall(cluster, "b_in", 0, "UNION ALL")
    await_stall(cluster, "waived_in", 1, "Any other check must pass")
    await_stall(cluster, "untold_in", 0, "which connector and table")
    assert cluster.must("TABLE shared") == cluster.must("TABLE waived") == [(1, 1)]

    cluster.must("DROP SOURCE b_in", "ALTER SOURCE waived_in SET (unchecked = 'transactions')")
    assert until(lambda: cluster.must("TABLE shared") == cluster.must("TABLE waived") == [(1, 2)], 60)


def test_one_from_before_format_7_cannot_check_its_database(cluster, kafka):
    shop = Shop(kafka, kind="postgresql")
    with before_an_upgrade(cluster, released_launcher("8a6c6b5f")):
        cluster.must(f"CREATE TABLE a {COLUMNS}")
        kafka.source("a", "shop.public.a", "debezium")
        shop.commit(1, "a", "c", 1)
        assert until(lambda: status(cluster, "a_in")[1] == 1, 60)
    shop.commit(2, "a", "u", 2)
    await_stall(cluster, "a_in", 1, "the option connector")
    assert cluster.must("TABLE a") == [(1, 1)]
    assert cluster.must("TABLE a_in_rejects") == []
