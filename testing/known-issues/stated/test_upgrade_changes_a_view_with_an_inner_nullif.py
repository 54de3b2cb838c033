"""In a view of 5074c773, `nullif` of a cidr inside an expression becomes an inet, unless it was cast."""

import signal

from scenes.old import old_launcher


def run(cluster, net):
    launcher, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    cluster.must(
        "CREATE TABLE hosts (id INT PRIMARY KEY, net CIDR)",
        "INSERT INTO hosts VALUES (1, '10.0.0.1/32')",
        "CREATE FUNCTION label(net CIDR) RETURNS TEXT RETURN net::text",
        f"CREATE MATERIALIZED VIEW called AS SELECT id, label({net}) AS shown FROM hosts",
        f"CREATE MATERIALIZED VIEW masked AS SELECT id, set_masklen({net}, 8)::text AS shown FROM hosts",
        f"CREATE MATERIALIZED VIEW listed AS SELECT id, ARRAY[{net}] AS shown FROM hosts",
    )
    names = ("called", "masked", "listed")
    before = {name: cluster.must(f"SELECT shown FROM {name}") for name in names}
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = launcher
    cluster.start(0, 1, 2)
    cluster.await_whole()
    after = {name: cluster.insist(f"SELECT shown FROM {name}") for name in names}
    return [name for name in names if after[name].rows != before[name]]


def test(cluster):
    assert run(cluster, "nullif(net, '0.0.0.0/0')") == ["called", "masked", "listed"]


def test_with_a_cast(cluster):
    assert run(cluster, "nullif(net, '0.0.0.0/0')::cidr") == []
