"""A restored cluster's webhook must take over, even if the old cluster has restarted since the restore (BK3, SK1, SK3)."""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import rig
from rig.cluster import Cluster


class Receiver:
    """Does what the manual says: a snapshot replaces all, and changes of versions that it has are skipped."""

    def __init__(self, cluster):
        self.ids, self.version, self.url = set(), 0, f"http://{cluster.address(30)}"
        take = self.take

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                take(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.send_header("Connection", "close")
                self.end_headers()

        server = HTTPServer(("127.0.0.1", cluster.port + 30), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.callback(server.server_close)
        cluster.callback(server.shutdown)

    def take(self, request):
        if request["version"] > self.version:
            ids = set() if request["snapshot"] else set(self.ids)
            for change in request["changes"]:
                if request["snapshot"] or change["_version"] > self.version:
                    (ids.discard if change["_op"] == "delete" else ids.add)(change["id"])
            self.ids, self.version = ids, request["version"]


def run(old, restarts):
    receiver = Receiver(old)
    old.found(3)
    old.must("CREATE TABLE blocked (id INT PRIMARY KEY)", "INSERT INTO blocked VALUES (1), (2)")
    old.must(f"CREATE SINK alerts FROM blocked WITH (url = '{receiver.url}')")
    assert rig.until(lambda: sorted(receiver.ids) == [1, 2], 60)
    place, folder = old.folder / "backup", old.folder / "new"
    assert old.command("backup", "--connect", old.address(0), "--to", place).returncode == 0
    folder.mkdir()
    new = old.enter_context(Cluster(old.launcher, folder, old.port + 20))
    new.found(3)
    assert new.command("restore", "--connect", new.address(0), "--from", place).returncode == 0

    if restarts:
        old.kill(0, 1, 2)
        old.start(0, 1, 2)
    old.must("INSERT INTO blocked VALUES (3)")
    assert rig.until(lambda: sorted(receiver.ids) == [1, 2, 3], 90)
    old.kill(0, 1, 2)

    new.must("ALTER SINK alerts SET (paused = 'false')", "INSERT INTO blocked VALUES (4)")
    is_equal = rig.until(lambda: sorted(receiver.ids) == [1, 2, 4], 30)
    state = new.must("SELECT state, lag, last_error FROM dunlin.sinks")
    rig.expect(is_equal, f"the table has [1, 2, 4], the destination {sorted(receiver.ids)}, and the sink shows {state}")


def test(cluster):
    run(cluster, restarts=True)


def test_control(cluster):
    run(cluster, restarts=False)
