"""An INSERT never gets 42P01 while another transaction copies, drops and replaces its table in one commit (TD1)."""

import itertools
import time
from collections import Counter

import rig

COPY = "CREATE TABLE next (id INT PRIMARY KEY); INSERT INTO next SELECT * FROM pay; "


def run(cluster, rest):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY)")
    end, ids, errors = time.monotonic() + 25, itertools.count(), Counter()

    def write(node):
        session = cluster.session(node)
        while time.monotonic() < end:
            errors[session.ask(f"INSERT INTO pay VALUES ({next(ids)})").error] += 1
            time.sleep(0.2)

    writers = [rig.spawn(write, node) for node in (1, 2)]
    while time.monotonic() < end:
        cluster.ask(COPY + rest)
    for writer in writers:
        writer.result()
    rig.expect(not errors["42P01"], f"the inserts gave {dict(errors)}")


def test(cluster):
    run(cluster, "DROP TABLE pay; ALTER TABLE next RENAME TO pay")


def test_control(cluster):
    run(cluster, "DROP TABLE next")
