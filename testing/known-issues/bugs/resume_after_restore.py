"""All folders go back to a backup. A subscriber that resumes after a version which was lost must be refused."""

import os
import shutil
from contextlib import closing

from rig import expect

NODES = (0, 1, 2)


def follow(cluster, how, ids, last_id):
    """Adds the rows that come to `ids`, up to the last one. Gives the answer with its progress row, or an error."""
    with closing(cluster.session()) as session:
        answer = session.ask(f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE t {how}")
        while not answer.error and not (last_id in ids and answer.rows[0][2] == "progress"):
            answer = session.ask("FETCH 1 FROM c")
            ids.update(key for _, _, op, key in answer.rows if op == "insert")
        return answer


def test(cluster):
    def insert(ids):
        for key in ids:
            cluster.must(f"INSERT INTO t VALUES ({key})", "SELECT count(*) FROM t")

    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    insert([0])
    cluster.kill(*NODES)
    for node in NODES:
        shutil.copytree(cluster.data(node), f"{cluster.data(node)}.copy")
    cluster.start(*NODES)
    insert(range(1, 21))
    ids = set()
    version = follow(cluster, "", ids, 20).rows[0][0]
    cluster.kill(*NODES)
    for node in NODES:
        shutil.rmtree(cluster.data(node))
        os.rename(f"{cluster.data(node)}.copy", cluster.data(node))
    cluster.start(*NODES)
    cluster.await_whole()
    # Changes are kept only for a relation that has had a subscriber.
    follow(cluster, "", set(), 0)
    insert(range(101, 181))
    answer = follow(cluster, f"AFTER {version}", ids, 180)
    expect(answer.error, f"it resumed, and has {len(ids & set(range(1, 21)))} rows that the table has lost")
    assert answer.error in ("72000", "22023")
