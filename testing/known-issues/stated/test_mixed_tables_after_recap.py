"""Tables that 89464723 mixed up in its upgrade stay so, unnoticed, once it has made a catalog snapshot."""

import signal
import time

from rig.jvm import ROOT
from rig.releases import released_launcher

DEFINITIONS = ROOT / "server/node/src/test/resources/dev/dunlin/node/upgrades/in-steps.sql"


def stop(cluster):
    time.sleep(8)  # for checkpoints
    cluster.kill(0, 1, 2, how=signal.SIGTERM)


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found(3, "--build-slices", "3")
    cluster.must(*DEFINITIONS.read_text().splitlines()[1:])
    cluster.must("CREATE TABLE disputes (id INT PRIMARY KEY, amount INT)")
    cluster.must("DROP MATERIALIZED VIEW per_card CASCADE")
    stop(cluster)
    cluster.launcher = released_launcher("89464723")
    cluster.start(0, 1, 2)
    cluster.must(f"CREATE VIEW long_enough_for_a_recap AS SELECT '{'x' * 300_000}' AS x")
    cluster.must(*(f"INSERT INTO logins VALUES ({key}, 1)" for key in range(100, 400)))
    stop(cluster)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    assert cluster.must("TABLE debits") != [(7, -5)]
