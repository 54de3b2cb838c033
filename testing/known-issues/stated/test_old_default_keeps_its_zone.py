"""A default with date_trunc from before format 6 keeps its author's zone, where a new one follows the writer's."""

import signal

from rig.releases import released_launcher

CREATE = "SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE {} (id INT, day TIMESTAMPTZ DEFAULT date_trunc('day', now()))"
HOUR = "SET TIME ZONE 'UTC'; INSERT INTO {} (id) VALUES (1) RETURNING extract(hour FROM day)::int"


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("89464723")
    cluster.found()
    cluster.must(CREATE.format("earlier"))
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    cluster.must(CREATE.format("later"))
    assert cluster.must(HOUR.format("later")) == [(0,)]
    assert cluster.must(HOUR.format("earlier")) == [(15,)]
