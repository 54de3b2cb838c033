"""A named UPDATE with RETURNING is saved, and its rows then grow. Its repeat must get the first answer."""

from rig import expect

WRITE = "SET write_id = 'till:1'; UPDATE docs SET n = n + 1 RETURNING id"


def test(cluster):
    cluster.found(3, "--shards-per-node", "1", heap="300m")
    cluster.must("CREATE TABLE docs (id INT PRIMARY KEY, n INT, body TEXT)")
    cluster.load("docs", "i, 0, ''", 3000, 3000)
    first = sorted(cluster.must(WRITE))
    cluster.must(*(f"UPDATE docs SET body = repeat('x', 12000) WHERE id % 10 = {part}" for part in range(10)))
    answer = cluster.insist(WRITE, seconds=10)
    expect(answer.error not in ("40003", "54000"), f"the repeat gets {answer}")
    assert sorted(answer.rows) == first
