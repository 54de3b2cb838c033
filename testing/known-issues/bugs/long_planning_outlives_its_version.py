"""A read that takes long to plan is answered by a healthy cluster, also if it asks for its version's time (G12, G18)."""

import threading
import time

import pytest
from rig import expect, spawn

# Each condition is pushed through each level. Splitting the plan must take over 5 s, and all planning under 60.
WHERE = " AND ".join(f"b <> {number}" for number in range(2, 60_000))
LEVELS = 45
ROWS = "(SELECT DISTINCT a, b FROM " * LEVELS + "shown" + ") z" * LEVELS
PARTS = " UNION ALL ".join([f"SELECT a FROM {ROWS} WHERE {WHERE}"] * 4)


def write(cluster, done):
    session = cluster.session(1)
    while not done.wait(0.1):
        session.ask("INSERT INTO other VALUES (1)")


def run(cluster, column):
    cluster.found(heap="2g")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a BIGINT, b BIGINT)", "CREATE TABLE other (n INT)")
    cluster.must("INSERT INTO t VALUES (1, 1, 1)", "CREATE VIEW shown AS SELECT * FROM t WHERE a > 0")
    done = threading.Event()
    cluster.callback(done.set)
    spawn(write, cluster, done)
    start = time.monotonic()
    answer = cluster.ask(f"SELECT count(*), {column} FROM ({PARTS}) parts", seconds=150)
    outcome = f"after {time.monotonic() - start:.0f} s the read gave {answer}"
    print(outcome)
    expect(answer.rows, outcome)


@pytest.mark.race
def test(cluster):
    run(cluster, "version_time()")


def test_control(cluster):
    run(cluster, "now()")
