"""Each row's series comes whole and in order, also where two rows are equal (SQ1, SQ4)."""

import pytest
from rig import expect


def run(cluster, columns):
    cluster.found()
    cluster.must("CREATE TABLE routes (id INT PRIMARY KEY, stops TEXT[])")
    cluster.must("INSERT INTO routes VALUES (1, '{c,a,b}'), (2, '{c,a,b}')")
    stops = "".join(stop for (stop,) in cluster.must(f"SELECT unnest(stops) FROM (SELECT {columns} FROM routes) r"))
    expect(stops == "cabcab", f"the stops came as {stops}")


@pytest.mark.quick
def test(cluster):
    run(cluster, "stops")


def test_control(cluster):
    run(cluster, "id, stops")
