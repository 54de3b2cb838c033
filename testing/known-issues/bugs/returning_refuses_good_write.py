"""A write that loses by its revision returns no row, so its RETURNING cannot fail."""

from rig import expect


def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE r (id INT PRIMARY KEY, rev INT, d INT) WITH (revision = 'rev')",
        "INSERT INTO r VALUES (1, 5, 1)",
    )
    answer = cluster.ask("UPDATE r SET rev = 1, d = 0 WHERE id = 1 RETURNING 1 / d")
    expect(answer.error != "22012", f"it gives {answer}")
    assert not answer.error
