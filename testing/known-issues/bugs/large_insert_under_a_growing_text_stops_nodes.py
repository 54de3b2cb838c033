"""A view whose expression makes 3 kB of each row may be suspended under a large INSERT, but must stop no node."""

import pytest


def check(cluster, copies):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, memo TEXT)",
        f"CREATE MATERIALIZED VIEW total AS SELECT count(*), max(md5(repeat(memo, {copies}))) FROM pay",
    )
    answer = cluster.ask("INSERT INTO pay SELECT i, md5(i::text) FROM generate_series(1, 1500000) i", 1, seconds=120)
    cluster.expect_all_live(f"an INSERT that gave {answer.error or answer.tag}", 4)


@pytest.mark.parametrize("attempt", range(3))
def test(cluster, attempt):
    check(cluster, 100)


def test_control(cluster):
    check(cluster, 1)
