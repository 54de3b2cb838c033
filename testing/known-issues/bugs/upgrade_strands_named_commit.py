"""A named transaction that the stop for an upgrade leaves saved in part must be finished by its repeat."""

import itertools
import signal
import time

import pytest
from rig import expect, spawn
from rig.releases import released_launcher

WRITERS = range(40)


def commit(writer, sequence):
    rows = ", ".join(f"({writer}, {sequence}, {row})" for row in range(10))
    return f"SET write_id = 'w{writer}:{sequence}'; BEGIN; INSERT INTO t VALUES {rows}; COMMIT"


def first_to_fail(session, writer):
    return next(text for n in itertools.count(1) if session.ask(text := commit(writer, n)).error)


@pytest.mark.race
def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("89464723")
    cluster.found()
    cluster.must("CREATE TABLE t (writer INT, sequence INT, n INT)")
    writers = [spawn(first_to_fail, cluster.session(writer % 3), writer) for writer in WRITERS]
    time.sleep(5)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cut_off = [writer.result() for writer in writers]
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    cluster.must("INSERT INTO t VALUES (-1, 0, 0)")
    stranded = [answer for text in cut_off if (answer := cluster.ask(text)).error]
    expect(not stranded, f"{len(stranded)} of {len(cut_off)} repeats fail, as with {stranded[:1]}")
