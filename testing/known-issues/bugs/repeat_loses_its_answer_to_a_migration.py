"""A repeat must get its first answer, also after a migration (G3)."""

import pytest
from rig import expect

DEFINE = "CREATE OR REPLACE FUNCTION fee(c INT) RETURNS INT RETURN c / "


def run(cluster, change):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)", DEFINE + "10")

    def send():
        session = cluster.session()
        session.must("SET write_id = 'till:1'")
        return session.ask("INSERT INTO pay (id, cents) VALUES (1, 200) RETURNING fee(cents)")

    assert send().rows == [(20,)]
    cluster.must(change)
    again = send()
    expect(again.rows == [(20,)], f"the repeat got {again}")


@pytest.mark.quick
@pytest.mark.parametrize("change", ["ALTER TABLE pay RENAME cents TO amount", DEFINE + "5"], ids=["rename", "function"])
def test(cluster, change):
    run(cluster, change)


def test_control(cluster):
    run(cluster, "ALTER TABLE pay ADD note TEXT")
