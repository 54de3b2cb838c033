"""The repeat of a saved write must return the rows of its first try, or else get 40003 (G3).

Today it succeeds with other values, once a column has been replaced in the way that guides/migrations.md advises.
"""

import rig

WRITES = [
    "SET write_id = 'till:1'; UPDATE accounts SET balance = balance - 5 WHERE id = 1 RETURNING balance",
    "BEGIN; SET write_id = 'till:2'; UPDATE accounts SET balance = balance - 5 WHERE id = 1 RETURNING balance",
]
MIGRATION = [
    "ALTER TABLE accounts ADD fresh NUMERIC(12, 2) NOT NULL DEFAULT 0",
    "UPDATE accounts SET fresh = balance",
    "ALTER TABLE accounts DROP balance",
    "ALTER TABLE accounts RENAME fresh TO balance",
]


def send(cluster, text):
    session = cluster.session()
    answer = session.ask(text)
    answer.error = answer.error or session.ask("COMMIT").error
    session.close()
    return answer


def run(cluster, steps):
    cluster.found(3)
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO accounts VALUES (1, 100)")
    first = [send(cluster, text).rows for text in WRITES]
    assert first == [[(95,)], [(90,)]]
    cluster.must(*steps)
    repeats = [send(cluster, text) for text in WRITES]
    assert cluster.must("SELECT balance FROM accounts") == [(90,)]
    is_right = all(answer.error == "40003" or answer.rows == rows for answer, rows in zip(repeats, first, strict=False))
    rig.expect(is_right, f"the first tries returned {first}, and their repeats {repeats}")


def test(cluster):
    run(cluster, MIGRATION)


def test_control(cluster):
    run(cluster, MIGRATION[:2])
