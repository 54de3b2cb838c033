"""After a cluster goes back to copies of its folders, a webhook's receiver must get a snapshot, or its sink stall (SK1, SK3, BK7)."""

import json
import shutil
import signal
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import rig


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


def run(cluster, goes_back):
    cluster.found(3)
    receiver = Receiver(cluster)
    cluster.must("CREATE TABLE blocked (id INT PRIMARY KEY)", "INSERT INTO blocked VALUES (1), (2)")
    cluster.must(f"CREATE SINK hook FROM blocked WITH (url = '{receiver.url}')")
    assert rig.until(lambda: receiver.ids == {1, 2} and cluster.must("SELECT last_version FROM dunlin.sinks")[0][0], 60)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    for node in range(3):
        shutil.copytree(cluster.data(node), cluster.folder / f"copy-{node}")
    cluster.start(0, 1, 2)
    cluster.must("INSERT INTO blocked VALUES (3)", "DELETE FROM blocked WHERE id = 1")
    assert rig.until(lambda: receiver.ids == {2, 3}, 60)

    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    for node in range(3) if goes_back else ():
        shutil.rmtree(cluster.data(node))
        (cluster.folder / f"copy-{node}").rename(cluster.data(node))
        assert cluster.command("accept-copy", "--dir", cluster.data(node)).returncode == 0
    cluster.start(0, 1, 2)
    cluster.must("INSERT INTO blocked VALUES (4)")
    ids = {number for (number,) in cluster.must("TABLE blocked")}
    rig.until(lambda: 4 in receiver.ids, 60)
    is_equal = rig.until(lambda: receiver.ids == ids, 15)
    [(state,)] = cluster.must("SELECT state FROM dunlin.sinks")
    rig.expect(
        is_equal or state in ("stalled", "paused"),
        f"the table has {ids}, the receiver {receiver.ids}, and the sink is {state}",
    )


def test(cluster):
    run(cluster, goes_back=True)


def test_control(cluster):
    run(cluster, goes_back=False)
