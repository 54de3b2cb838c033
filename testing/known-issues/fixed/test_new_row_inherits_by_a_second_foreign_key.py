"""Tables refer to a copy by its key and by another unique column. A new row takes a deleted row's value of that."""

from rig import expect, until
from scenes.pair import Pair

COPY = "TABLE copy ORDER BY 1"


def start(pair, more="", user="postgres"):
    login = f"database = '127.0.0.1:{pair.port}/postgres', database_username = '{user}'"
    pair.cluster.must(f"CREATE SINK k FROM t WITH ({login}, database_table = 'copy'{more})")


def expect_equal(pair, there=COPY):
    expect(until(lambda: pair.agree("TABLE t ORDER BY 1", there), 20), f"the sink shows {pair.state('k')}")


def run(cluster, email, key="PRIMARY KEY", action="ON UPDATE CASCADE"):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, email text UNIQUE)",
        "CREATE TABLE mails (email text REFERENCES copy (email) ON DELETE CASCADE)",
        f"CREATE TABLE orders (customer int REFERENCES copy ON DELETE CASCADE {action})",
    )
    cluster.must(f"CREATE TABLE t (id INT {key}, email TEXT)", "INSERT INTO t VALUES (1, 'a')")
    start(pair, ", key = 'id'")
    expect_equal(pair)
    pair.postgres.must("INSERT INTO orders VALUES (1)")
    cluster.must(f"BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (2, '{email}'); COMMIT")
    expect_equal(pair)
    orders = pair.postgres.must("TABLE orders")
    expect(not orders, f"the order of the deleted customer 1 now belongs to {orders}")


def test_inherits(cluster):
    run(cluster, "a")


def test_no_key_stalls_for_good(cluster):
    run(cluster, "a", key="", action="")


def test_control(cluster):
    run(cluster, "b")
