"""While a cold start waits for one dead member, `dunlin.nodes` must not show the running majority as down (MN2)."""

import rig

DOWN = "SELECT count(*) FROM dunlin.nodes WHERE NOT up"


def run(cluster, is_cold):
    cluster.found(4)
    cluster.kill(*range(4) if is_cold else [3])
    if is_cold:
        cluster.start(0, 1, 2)
        # The node has heard the other two, since it waits only for the dead one.
        awaited = "SELECT DISTINCT waiting_for FROM dunlin.shards WHERE waiting_for IS NOT NULL"
        assert rig.until(lambda: cluster.ask(awaited).rows == [(cluster.address(3),)], 90)
    rig.until(lambda: cluster.must(DOWN)[0][0] == 1, 15)
    [(down,)] = cluster.must(DOWN)
    rig.expect(down == 1, f"one of four nodes is down, and dunlin.nodes says {down}")


def test(cluster):
    run(cluster, is_cold=True)


def test_control(cluster):
    run(cluster, is_cold=False)
