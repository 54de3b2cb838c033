"""A row's group cannot be computed, and the largest group depends on it. A read of that ranking must fail, as in PostgreSQL."""

import pytest
from scenes.same_as_postgres import expect_like_postgres

SET_UP = [
    "CREATE TABLE pay (region INT, merchant TEXT, amount INT)",
    # If the refund is merchant 1's, the best merchant is in region 2.
    "INSERT INTO pay VALUES (1, '1', 100), (2, '7', 90), (1, '1x', -60)",
]
BEST = "SELECT * FROM (SELECT region, merchant::int, sum(amount) FROM pay GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 1) best"


@pytest.mark.quick
def test(cluster):
    expect_like_postgres(cluster, SET_UP, [[f"{BEST} WHERE region = 2"]])


def test_control(cluster):
    expect_like_postgres(cluster, SET_UP, [[BEST]])
