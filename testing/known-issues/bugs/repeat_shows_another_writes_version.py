"""SHOW last_version gives a repeated transaction its first version, also on a connection that has written since (G3)."""

from rig import expect

TRANSFER = "BEGIN; SET write_id = 'till:1'; UPDATE accounts SET cents = cents - 5 WHERE id = 1; COMMIT"


def repeat(cluster, is_used):
    cluster.found()
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY, cents INT)", "INSERT INTO accounts VALUES (1, 100)")
    first = cluster.session(0).must(TRANSFER, "SHOW last_version")
    pooled = cluster.session(1)
    (pooled if is_used else cluster).must("SELECT * FROM accounts", "INSERT INTO accounts VALUES (2, 0)")
    again = pooled.must(TRANSFER, "SHOW last_version")
    expect(again == first, f"the first try was told {first}, and its repeat {again}")


def test(cluster):
    repeat(cluster, is_used=True)


def test_control(cluster):
    repeat(cluster, is_used=False)
