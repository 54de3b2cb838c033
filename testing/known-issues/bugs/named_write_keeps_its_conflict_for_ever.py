"""A named write that a change of type has refused with 40001 must succeed when it is run again (G18, W2, errors.md)."""

import random
import time

import pytest
import rig

CHANGE = """BEGIN; ALTER TABLE pay ADD fresh BIGINT; UPDATE pay SET fresh = x;
            ALTER TABLE pay DROP x; ALTER TABLE pay RENAME fresh TO x; COMMIT"""


def run(cluster, is_named):
    cluster.found(3)
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, x INT)", "INSERT INTO pay VALUES (0, 0)")
    session, refused = cluster.session(1), []
    for turn in range(1, 300):
        text = f"SET write_id = 'till:{turn}'; " * is_named + f"INSERT INTO pay (id, x) VALUES ({turn}, 1)"
        change = rig.spawn(cluster.ask, CHANGE)
        time.sleep(random.uniform(0, 0.3))
        if session.ask(text).error == "40001":
            refused.append(text)
        change.result()
        if len(refused) == 3:
            break
    assert refused
    time.sleep(3)
    errors = [[session.ask(text).error for _ in range(3)] for text in refused]
    rig.expect(all("" in tries for tries in errors), f"on an idle cluster, three more tries of each gave {errors}")


@pytest.mark.race
def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
