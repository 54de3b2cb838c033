"""Two tries of a named INSERT run at once, while a row that fails its query comes and goes. They must end alike."""

import itertools
import threading

import pytest
from rig import expect, spawn

INSERT = "SET write_id = 'till:{0}'; INSERT INTO t SELECT {0}, id FROM source WHERE 10 / divisor > 0"


def run(cluster, divisors):
    cluster.found(3)
    cluster.must(
        "CREATE TABLE source (id INT PRIMARY KEY, divisor INT)",
        "INSERT INTO source SELECT generate_series(1, 30), 1",
        "CREATE TABLE t (write INT, id INT)",
    )
    has_ended = threading.Event()
    cluster.callback(has_ended.set)

    def flip():
        session = cluster.session(2)
        for divisor in itertools.takewhile(lambda _: not has_ended.is_set(), itertools.cycle(divisors)):
            session.ask(f"UPDATE source SET divisor = {divisor} WHERE id = 7")

    spawn(flip)
    sessions = cluster.session(0), cluster.session(1)
    for write in range(1, 301):
        tries = [spawn(session.ask, INSERT.format(write)) for session in sessions]
        answers = [one.result() for one in tries]
        errors = {answer.error for answer in answers if not answer.is_of_a_fault}
        if len(errors) > 1:
            assert all(errors) and cluster.must(f"SELECT count(*) FROM t WHERE write = {write}") == [(0,)], answers
        expect(len(errors) <= 1, f"they get {answers}")


@pytest.mark.race
def test(cluster):
    run(cluster, (0, 1))


def test_control(cluster):
    run(cluster, (2, 1))
