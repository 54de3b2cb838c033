"""A key from gen_random_uuid() must be secret, so one write's name must not give the same key in two clusters."""

import shutil

from rig import expect


def new_key(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT)")
    rows = cluster.must("SET write_id = 'till:1'; INSERT INTO t (n) VALUES (1) RETURNING id")
    cluster.kill(0, 1, 2)
    for node in (0, 1, 2):
        shutil.rmtree(cluster.data(node))
    return rows


def test(cluster):
    first = new_key(cluster)
    expect(new_key(cluster) != first, f"both clusters made the key {first}")
