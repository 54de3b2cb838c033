"""A long default makes a short INSERT stand for gigabytes. It must be saved or refused, and stop no node."""

import pytest


@pytest.mark.race
def test(cluster):
    cluster.found(heap="512m")
    cluster.must("CREATE TABLE forms (id INT PRIMARY KEY, body TEXT DEFAULT repeat('x', 1000000))")
    cluster.ask("INSERT INTO forms (id) SELECT generate_series(1, 20000)", seconds=90)
    cluster.expect_all_live("the INSERT")
