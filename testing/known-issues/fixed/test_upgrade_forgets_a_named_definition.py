"""Named definitions are backfilling at the stop for an upgrade. Their repeats must succeed, and make nothing again."""

import signal
import time

from rig import expect, spawn, until
from rig.releases import released_launcher

VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT g, sum(x * {}) AS s FROM t GROUP BY 1"
REPLACE = "SET write_id = 'replace:1'; " + VIEW.format(2)
CREATE = "SET write_id = 'create:1'; CREATE MATERIALIZED VIEW n AS SELECT id % 9 AS k, max(x) FROM t GROUP BY 1"
BUILDING = "SELECT count(*) FROM dunlin.queries WHERE state <> 'live'"


def repeat(cluster, text):
    """It waits for several builds of 200 steps each, whose speed is not what this tests. All else has 90 s."""
    answer = spawn(cluster.insist, text, seconds=480)
    while not answer.done():
        assert until(lambda: answer.done() or cluster.ask(BUILDING).rows > [(0,)], 90), f"no answer to {text}"
        time.sleep(1)
    return answer.result()


def repeat_across_a_stop(cluster, first_launcher):
    launcher, cluster.launcher = cluster.launcher, first_launcher
    cluster.found(3)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, g INT, x INT)")
    cluster.must("INSERT INTO t SELECT i, i % 10, 1 FROM generate_series(1, 1000) i", VIEW.format(1))
    cluster.must("CREATE MATERIALIZED VIEW untouched AS SELECT min(x) FROM t")
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    # This stands for a large table.
    cluster.options = ("--build-slices", "200")
    cluster.start(0, 1, 2)
    cluster.await_whole()
    tries = [spawn(cluster.ask, text) for text in (REPLACE, CREATE)]
    assert until(lambda: cluster.must(BUILDING) == [(2,)], 30)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    assert all(each.result().is_in_doubt for each in tries)

    cluster.launcher = launcher
    cluster.start(0, 1, 2)
    answers = [repeat(cluster, text) for text in (REPLACE, CREATE)]
    time.sleep(2)
    assert until(lambda: cluster.must(BUILDING) == [(0,)], 90)
    # Rebuilds make query versions too, so only those with the new text count.
    texts = cluster.must("SELECT query_version, sql FROM dunlin.query_versions WHERE name = 'v' ORDER BY 1")
    print("NOTE", texts)
    replaces = sum("x * 2" in text for _, text in texts)
    sums = cluster.must("SELECT DISTINCT s FROM v")
    is_right = replaces == 1 and sums == [(200,)] and not any(answer.error for answer in answers)
    expect(is_right, f"the repeats give {answers}, and the view has {sums} after {texts}")


def test(cluster):
    repeat_across_a_stop(cluster, released_launcher("5074c773"))


def test_control(cluster):
    repeat_across_a_stop(cluster, cluster.launcher)
