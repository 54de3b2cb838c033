"""A view with many window frames over one large partition works or is refused, and stops no node (M1)."""

CALLS = ", ".join(
    f"{name}(x) OVER (PARTITION BY shop ORDER BY id ROWS {100 * (frame + 1)} PRECEDING)"
    for frame in range(100)
    for name in ("sum", "min", "max", "count")
)
VIEW = f"CREATE MATERIALIZED VIEW v AS SELECT id, greatest({CALLS}) s FROM pay"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, shop INT, x BIGINT)")
    cluster.load("pay", "i, 1, i", 100_000, 20_000)
    for statement in (
        VIEW,
        "SELECT max(s) FROM v",
        "UPDATE pay SET x = x + 1 WHERE id % 5000 = 0",
        "SELECT max(s) FROM v",
    ):
        answer = cluster.ask(statement, seconds=100)
        print(answer)
        cluster.expect_all_live(f"{statement[:30]}, which gave {answer}", seconds=3)
