"""A repeat must get its first answer, also after a migration (G3)."""

import pytest
from rig import expect

COLUMN = "ALTER TABLE pay RENAME cents TO amount"


def run(cluster, change, count):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)")
    rows = ", ".join(f"({key}, 200)" for key in range(count))
    write = f"SET write_id = 'till:1'; INSERT INTO pay (id, cents) VALUES {rows}"
    cluster.must(write, change)
    again = cluster.ask(write)
    expect(again.error != "40003", f"the repeat got {again}")
    assert again.tag == f"INSERT 0 {count}"


@pytest.mark.quick
@pytest.mark.parametrize(
    ("change", "count"), [("ALTER TABLE pay RENAME TO paid", 1), (COLUMN, 1001)], ids=["table", "many"]
)
def test(cluster, change, count):
    run(cluster, change, count)


def test_control(cluster):
    run(cluster, COLUMN, 1000)
