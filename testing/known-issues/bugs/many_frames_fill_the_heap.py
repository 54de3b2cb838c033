"""A query with many window frames is answered or refused, and stops no node (M1)."""


def run(cluster, frames):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, shop INT, x BIGINT)")
    cluster.load("pay", "i, 1, i", 100_000, 20_000)
    calls = ", ".join(
        f"{name}(x) OVER (PARTITION BY shop ORDER BY id ROWS {100 * (frame + 1)} PRECEDING)"
        for frame in range(frames)
        for name in ("sum", "min", "max", "count")
    )
    answer = cluster.ask(f"SELECT max(s) FROM (SELECT greatest({calls}) s FROM pay) w", seconds=300)
    print(answer)
    cluster.expect_all_live(f"a statement that gave {answer}", seconds=5)


def test(cluster):
    run(cluster, 100)


def test_control(cluster):
    run(cluster, 1)
