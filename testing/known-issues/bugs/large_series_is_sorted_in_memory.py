"""A large series needs no more memory because a left join, a subquery or a LIMIT follows it (LM1)."""

from rig import expect

ROWS = 120_000
SERIES = "SELECT n FROM t CROSS JOIN unnest(a) n"


def run(cluster, *queries):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a INT[])", "CREATE TABLE other (k INT PRIMARY KEY)")
    cluster.load("t", f"i, ARRAY{list(range(20))}", ROWS, 20_000)
    refused = []
    for query in queries:
        answer = cluster.insist(query)
        assert not answer.is_of_a_fault, answer
        if len(answer.rows or []) != 20 * ROWS:
            refused.append(f"`{query}` gave {answer}")
    expect(not refused, str(refused))


def test(cluster):
    run(cluster, f"{SERIES} LEFT JOIN other ON k = n", f"{SERIES} LIMIT 9000000")


def test_control(cluster):
    run(cluster, SERIES)
