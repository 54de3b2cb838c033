"""A view of 5074c773 with `nullif` of a cidr must be readable after the upgrade, for which the changelog says to do nothing."""

import signal

from rig import expect
from scenes.old import old_launcher


def run(cluster, kind):
    launcher, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    cluster.must(
        f"CREATE TABLE hosts (id INT PRIMARY KEY, net {kind})",
        "INSERT INTO hosts VALUES (1, '10.0.0.0/8')",
        "CREATE VIEW plain AS SELECT id, nullif(net, '0.0.0.0/0') AS net FROM hosts",
        "CREATE MATERIALIZED VIEW above AS SELECT id FROM plain",
        "CREATE MATERIALIZED VIEW stored AS SELECT id, nullif(net, '0.0.0.0/0') AS net FROM hosts",
    )
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = launcher
    cluster.start(0, 1, 2)
    cluster.await_whole()
    answers = {name: cluster.insist(f"SELECT id FROM {name}") for name in ("plain", "above", "stored")}
    expect(all(answer.rows == [(1,)] for answer in answers.values()), answers)


def test(cluster):
    run(cluster, "CIDR")


def test_control(cluster):
    run(cluster, "INET")
