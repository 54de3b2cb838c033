"""Two sinks reach PostgreSQL through PgBouncer 1.18 in transaction mode, so their named statements meet."""

import os
import shutil
import time

import pytest
from rig import expect, until
from rig.sql import Session
from scenes.pair import Pair


def run(cluster, mode):
    pair, port, folder = Pair(cluster), cluster.port + 20, cluster.folder
    (folder / "users").write_text('"postgres" ""\n')
    (folder / "pooler.ini").write_text(
        f"[databases]\n* = host=127.0.0.1 port={pair.port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\n"
        f"unix_socket_dir =\nauth_type = trust\nauth_file = {folder}/users\npool_mode = {mode}\n"
        "ignore_startup_parameters = extra_float_digits,options\n"
    )
    pooler = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
    cluster.launch([pooler, "-q", folder / "pooler.ini"], **({"user": "nobody"} if os.geteuid() == 0 else {}))
    assert until(lambda: not Session(port=port, user="postgres", dbname="postgres").refusal, 20)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    for name in "ab":
        answer = cluster.insist(pair.sink("t", name, port).replace("'copy'", f"'{name}'"))
        expect("prepared statement" not in answer.message, f"CREATE SINK gives {answer}")
        assert not answer.error, answer
    for row in range(30):
        cluster.must(f"INSERT INTO t VALUES ({row})")
        time.sleep(0.3)
    states = [pair.state(name) for name in "ab"]
    expect(states == [("running", None)] * 2, f"the sinks show {states}")


@pytest.mark.race
def test(cluster):
    run(cluster, "transaction")


def test_control(cluster):
    run(cluster, "session")
