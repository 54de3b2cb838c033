"""A read that takes long to plan is answered by a healthy cluster, also while another table takes writes (G12, G18)."""

import threading
import time

from rig import expect, spawn

CARDS = ", ".join(map(str, range(312)))
# Routing them must take over 5 s, and under about 25.
SCANS = 45
QUERY = "SELECT sum(n) FROM ({}) parts".format(
    " UNION ALL ".join(
        f"SELECT n FROM pay WHERE card IN ({CARDS}) AND shop IN ({CARDS}, {1000 + scan})" for scan in range(SCANS)
    )
)


def write(cluster, done):
    session = cluster.session(1)
    while not done.wait(0.1):
        session.ask("INSERT INTO other VALUES (1)")


def run(cluster, with_writes):
    cluster.found(heap="512m")
    cluster.must("CREATE TABLE pay (card INT, shop INT, n INT, PRIMARY KEY (card, shop))", "CREATE TABLE other (n INT)")
    cluster.load("pay", "i % 80, i / 80, 1", 4000, 4000)
    done = threading.Event()
    cluster.callback(done.set)
    if with_writes:
        spawn(write, cluster, done)
    start = time.monotonic()
    answer = cluster.ask(QUERY, seconds=150)
    outcome = f"after {time.monotonic() - start:.0f} s the read gave {answer}. Exit codes: {cluster.stopped()}"
    print(outcome)
    expect(answer.rows == [(4000 * SCANS,)], outcome)


def test(cluster):
    run(cluster, with_writes=True)


def test_control(cluster):
    run(cluster, with_writes=False)
