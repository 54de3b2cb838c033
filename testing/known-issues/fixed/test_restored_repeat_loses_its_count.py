"""A named UPDATE is saved whole, and a column is renamed. After a restore into fewer shards, its repeat must get its count (G3, BK2)."""

from rig import expect
from scenes.restores import moved

KEYS = ", ".join(map(str, [*range(1, 7), *range(101, 107)]))
WRITE = f"SET write_id = 'till:1'; UPDATE pay SET cents = cents + 1 WHERE id IN ({KEYS})"


def run(cluster, renames):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)")
    cluster.must("INSERT INTO pay SELECT i, 0 FROM generate_series(1, 6) i")
    assert cluster.ask(WRITE).tag == "UPDATE 6"
    if renames:
        cluster.must("ALTER TABLE pay RENAME cents TO amount")
    assert cluster.ask(WRITE).tag == "UPDATE 6"
    again = moved(cluster, 3, "--shards-per-node", "1").ask(WRITE)
    expect(again.tag == "UPDATE 6", f"the repeat got {again}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
