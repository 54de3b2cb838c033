"""Named updates of a busy row return long texts, and their node is killed. Each repeat must be saved."""

import itertools
import threading
import time

import pytest
from rig import expect, spawn

KEYS = ", ".join(map(str, range(40)))
UPDATE = f"UPDATE t SET n = n + 1 WHERE k IN ({KEYS}) RETURNING length(lpad(s, 500000))"


@pytest.mark.race
def test(cluster):
    def count(node):
        session = cluster.session(node)
        while not is_over.is_set():
            session.ask("UPDATE t SET n = n + 1 WHERE k = 1")

    def write_until_cut_off(writer):
        session = cluster.session(3)
        for number in itertools.count(1):
            text = f"SET write_id = '{writer}:{number}'; {UPDATE}"
            if session.ask(text).error:
                return text

    is_over = threading.Event()
    cluster.callback(is_over.set)
    cluster.found(4, heap="512m")
    cluster.must("CREATE TABLE t (k INT PRIMARY KEY, s TEXT, n INT)")
    cluster.load("t", "i, 'a', 0", 40, 40)
    for node in range(3):
        spawn(count, node)
    for kill in range(15):
        writers = [spawn(write_until_cut_off, f"kill{kill}writer{writer}") for writer in range(3)]
        time.sleep(3)
        cluster.kill(3)
        for writer in writers:
            answer = cluster.insist(writer.result(90))
            expect(answer.error != "54000", f"after kill {kill}, a repeat gives {answer}")
            assert not answer.error
        cluster.start(3)
        cluster.await_whole()
