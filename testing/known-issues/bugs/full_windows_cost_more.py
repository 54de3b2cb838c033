"""Rules by card take about the same CPU time for a payment, however many the card already has in the window."""

import re

import pytest
from rig import expect

CARDS = 20_000
PAYMENTS_IN_ROUND = 10 * CARDS
PAYMENTS_IN_WRITE = 5_000
SEGMENTS = 40
WARM_UP_ROUNDS = 4


def define_rules(cluster):
    cluster.must(
        "CREATE TABLE payments (id BIGINT PRIMARY KEY, card INT, segments BIGINT, amount BIGINT, at TIMESTAMP)"
    )
    for segment in range(SEGMENTS):
        for minutes in (1, 5, 10):
            cluster.must(f"""
                CREATE MATERIALIZED VIEW rule_{segment}_{minutes} AS
                SELECT card, date_bin(INTERVAL '{minutes} minutes', at, TIMESTAMP '2000-01-01') AS window_start,
                       count(*) AS tries, sum(amount) AS total
                FROM payments WHERE segments % {segment + 5} = 0 GROUP BY 1, 2 HAVING count(*) >= {8 + segment // 2}""")


def cpu_seconds(cluster):
    pages = (cluster.http("/metrics", node=node)[1] for node in cluster.processes)
    return sum(float(re.search(r"^process_cpu_seconds_total (.+)", page, re.MULTILINE)[1]) for page in pages)


def pay(cluster, round_number, minute):
    """Gives each card ten more payments in that minute, and says how much CPU time the nodes took."""
    before = cpu_seconds(cluster)
    start = round_number * PAYMENTS_IN_ROUND
    for first in range(start, start + PAYMENTS_IN_ROUND, PAYMENTS_IN_WRITE):
        cluster.must(f"""
            INSERT INTO payments
            SELECT i, i % {CARDS}, i::bigint * i % 999983, 30, TIMESTAMP '2030-01-01' + INTERVAL '{minute} minutes'
            FROM generate_series({first}, {first + PAYMENTS_IN_WRITE - 1}) i""")
    cluster.must("SELECT count(*) FROM rule_0_10")
    return cpu_seconds(cluster) - before


@pytest.mark.race
def test(cluster):
    cluster.found(heap="1g")
    define_rules(cluster)
    for number in range(WARM_UP_ROUNDS):
        pay(cluster, number, minute=10 * number)
    assert "behind threshold" in str(cluster.must("EXPLAIN rule_0_10"))

    costs = [pay(cluster, WARM_UP_ROUNDS + minute, 10 * WARM_UP_ROUNDS + minute) for minute in range(10)]
    expect(max(costs) <= 2 * costs[0], f"a window's ten minutes took {[round(cost, 1) for cost in costs]} CPU-seconds")
