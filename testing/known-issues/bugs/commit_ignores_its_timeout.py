"""A COMMIT that waits for another user's uncommitted view ends at its statement_timeout (M4).

docs/guides/transactions.md: a definition "waits while an uncommitted relation is in its way, until statement_timeout".
"""

from rig import expect
from rig.sql import SILENT
from scenes.users import found


def check(cluster, *statements):
    found(cluster, "CREATE VIEW shown AS SELECT 1 AS id", "GRANT SELECT ON shown TO ann")
    ann, admin = cluster.session(user="ann"), cluster.session()
    ann.must("BEGIN", "CREATE VIEW mine AS SELECT * FROM shown")
    admin.must("SET statement_timeout = '3s'", *statements[:-1])
    answer = admin.ask(statements[-1], seconds=40)
    expect(answer.error != SILENT, f"with a timeout of 3 s, {statements[-1]} had {answer.message}")


def test(cluster):
    check(cluster, "BEGIN", "DROP VIEW shown", "COMMIT")


def test_control(cluster):
    check(cluster, "DROP VIEW shown")
