"""Node processes of one core each, on loopback. Node i listens on the first port + i."""

import http.client
import os
import signal
import subprocess
import time
from contextlib import ExitStack, closing

from rig import expect, until
from rig.sql import Session

WHOLE = """SELECT count(*) FILTER (WHERE complete < 3 OR NOT active OR successor IS NOT NULL), count(DISTINCT owner)
           FROM dunlin.shards"""


class Cluster(ExitStack):
    """On leaving, it ends the processes that it has started, and all else that was registered with it."""

    def __init__(self, launcher, folder, port):
        super().__init__()
        self.launcher, self.folder, self.port = launcher, folder, port
        self.founders, self.options, self.heap = 3, (), "256m"
        self.processes = {}
        self.own_options = {}
        self.wrappers = {}
        self.is_ordered = False

    def __exit__(self, *failure):
        super().__exit__(*failure)
        for node in self.processes:
            print(f"--- the end of node {node}'s log", *self.log(node).splitlines()[-8:], sep="\n")

    def address(self, node):
        return f"127.0.0.1:{self.port + node}"

    def data(self, node):
        return self.folder / f"node-{node}"

    def log(self, node):
        return (self.folder / f"node-{node}.log").read_text(errors="replace")

    def launch(self, command, **how):
        process = subprocess.Popen(command, **{"stdin": subprocess.DEVNULL, **how})
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def command(self, *words, seconds=120, **how):
        """Runs the launcher to its end."""
        how = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, **how}
        return subprocess.run([self.launcher, *words], timeout=seconds, **how)

    def found(self, size=3, *options, heap="256m"):
        self.founders, self.options, self.heap = size, options, heap
        self.start(*range(size))
        self.await_whole()

    def start(self, *nodes):
        founders = ",".join(map(self.address, range(self.founders)))
        if not self.is_ordered:
            # What `dunlin found` does. Earlier releases lack that command, and ignore the file.
            self.data(0).mkdir(exist_ok=True)
            (self.data(0) / "found").touch()
            self.is_ordered = True
        java = f"-Xmx{self.heap} -XX:ActiveProcessorCount=2"
        for node in nodes:
            command = [*self.wrappers.get(node, ()), self.launcher, "node", "--dir", self.data(node), "--cores", "1"]
            command += ["--listen", self.address(node), "--join", founders]
            command += [*self.options, *self.own_options.get(node, ())]
            environment = os.environ | {"DUNLIN_JAVA_OPTIONS": java, "DUNLIN_CACHE": "off"}
            with open(self.folder / f"node-{node}.log", "ab") as log:
                self.processes[node] = self.launch(command, stdout=log, stderr=log, env=environment)

    def send_signal(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    def pause(self, *nodes):
        self.send_signal(signal.SIGSTOP, *nodes)

    def resume(self, *nodes):
        self.send_signal(signal.SIGCONT, *nodes)

    def kill(self, *nodes, how=signal.SIGKILL):
        self.send_signal(how, *nodes)
        for node in nodes:
            self.processes.pop(node).wait(90)

    def stopped(self):
        """The exit code of each node that has ended by itself."""
        return {node: process.returncode for node, process in self.processes.items() if process.poll() is not None}

    def expect_all_live(self, after, seconds=15):
        until(self.stopped, seconds)
        expect(not self.stopped(), f"after {after}, nodes stopped with these exit codes: {self.stopped()}")

    def is_whole(self):
        """Whether each node that was not killed owns shards and is ready, and every shard has three replicas."""
        return all(
            self.ask(WHOLE, node, seconds=10).rows == [(0, len(self.processes))]
            and self.http("/readyz", node=node)[0] == 200
            for node in self.processes
        )

    def await_whole(self):
        assert until(lambda: self.stopped() or self.is_whole(), 180), "the cluster did not get whole"
        assert not self.stopped()

    def groups(self, node=0):
        """The owner and the other two replicas of each shard."""
        members = self.must("SELECT node_id, address FROM dunlin.nodes", node=node)
        places = {number: int(address.split(":")[1]) - self.port for number, address in members}
        shards = self.must("SELECT shard_id, owner, second_replica, third_replica FROM dunlin.shards", node=node)
        return {shard: [places.get(number) for number in replicas] for shard, *replicas in shards}

    def session(self, node=0, user="admin", **login):
        return Session(port=self.port + node, user=user, dbname="dunlin", **login)

    def ask(self, text, node=0, user="admin", seconds=60):
        with closing(self.session(node, user)) as session:
            return session.ask(text, seconds=seconds)

    def insist(self, text, node=0, user="admin", seconds=90):
        """Repeats a statement through faults and overload, and gives its last answer."""
        end = time.monotonic() + seconds
        while (answer := self.ask(text, node, user, max(seconds, 20))).is_of_a_fault and time.monotonic() < end:
            time.sleep(0.3)
        return answer

    def must(self, *texts, node=0, user="admin"):
        """Runs statements of the set-up, and gives the rows of the last."""
        for text in texts:
            answer = self.insist(text, node, user)
            assert not answer.error, f"`{text[:100]}` gave {answer}. Exit codes: {self.stopped()}"
        return answer.rows

    def load(self, table, values, rows, step):
        """Inserts `values`, which are expressions of i, for each i below `rows`."""
        for first in range(0, rows, step):
            self.must(f"INSERT INTO {table} SELECT {values} FROM generate_series({first}, {first + step - 1}) i")

    def http(self, path, body=None, node=0, kind="application/x-ndjson", headers=None):
        """The status and the text of the answer. The status is 0 if there was none."""
        with closing(http.client.HTTPConnection(self.address(node), timeout=90)) as link:
            try:
                method = "GET" if body is None else "POST"
                link.request(method, path, body and body.encode(), {"Content-Type": kind, **(headers or {})})
                answer = link.getresponse()
                return answer.status, answer.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error)
