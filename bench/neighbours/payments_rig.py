"""A scratch cluster under a steady load of payments, with one fraud rule whose lateness is timed."""

import argparse
import base64
import contextlib
import http.client
import json
import os
import queue
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MERCHANTS = 60_000
BUSY_MERCHANTS = 20
BATCH_SECONDS = 0.02
WRITERS = 48
MARKER_CARD = 10**12
SCHEMA = [
    "CREATE TABLE payments (payment_id BIGINT PRIMARY KEY, card_id BIGINT NOT NULL, merchant_id INT NOT NULL,"
    " amount NUMERIC(12, 2) NOT NULL, status TEXT NOT NULL, event_time TIMESTAMP NOT NULL)",
    "CREATE MATERIALIZED VIEW rule AS SELECT card_id, count(*) AS n FROM payments WHERE status = 'flagged'"
    " GROUP BY 1 HAVING count(*) >= 2",
]


class Refused(Exception):
    """An answer other than 200."""


def post(link: http.client.HTTPConnection, path: str, kind: str, body: str, user: str = "admin") -> Any:
    login = "Basic " + base64.b64encode(f"{user}:".encode()).decode()
    link.request("POST", path, body.encode(), {"Content-Type": kind, "Authorization": login})
    answer = link.getresponse()
    if answer.status != 200:
        raise Refused(answer.read().decode())
    return json.load(answer)


def add_options(parser: argparse.ArgumentParser, rate: int) -> None:
    parser.add_argument("launcher", help="the dunlin command of a package or a checkout")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--heap", default="3g")
    parser.add_argument("--java-option", action="append", default=[], help="for each node's JVM. May be repeated")
    parser.add_argument("--port", type=int, default=12000, help="node i listens on this port + i")
    parser.add_argument("--rate", type=int, default=rate, help="payments a second")
    parser.add_argument("--seconds", type=float, default=20, help="the length of a phase, and of its warm-up")
    parser.add_argument("--patience", type=float, default=60, help="how many seconds to wait for what is late")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", type=Path, help="where to make the run's folder")


@dataclass(frozen=True)
class Nodes:
    ports: list[int]
    pids: list[int]

    def port(self, node: int) -> int:
        return self.ports[node % len(self.ports)]

    def connect(self, node: int) -> http.client.HTTPConnection:
        return http.client.HTTPConnection("127.0.0.1", self.port(node), timeout=120)

    def sql(self, text: str, user: str = "admin") -> list[list[Any]]:
        with contextlib.closing(self.connect(0)) as link:
            return list(post(link, "/v1/sql", "application/sql", text, user)["results"][-1].get("rows", []))

    def cpu_seconds(self) -> float:
        fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids)
        return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def scratch_cluster(options: argparse.Namespace) -> Iterator[Nodes]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped before the end"))
    with tempfile.TemporaryDirectory(prefix="neighbours-", dir=options.dir) as folder:
        place = [f"--dir={folder}"]
        shape = [
            f"--nodes={options.nodes}", f"--port={options.port}", f"--memory-per-node={options.heap}",
            f"--cores-per-node={options.cores_per_node}", "--shards-per-node=1",
            *(f"--java-option={each}" for each in options.java_option),
        ]  # fmt: skip
        try:
            subprocess.run([options.launcher, "cluster", "start", *place, *shape], check=True, stdout=subprocess.PIPE)
            numbers = range(options.nodes)
            pids = [int(Path(folder, f"node-{node}.pid").read_text().split()[0]) for node in numbers]
            nodes = Nodes([options.port + node for node in numbers], pids)
            for statement in SCHEMA:
                nodes.sql(statement)
            yield nodes
        finally:
            subprocess.run([options.launcher, "cluster", "stop", *place], check=False, stdout=subprocess.PIPE)


@dataclass(frozen=True)
class Figures:
    p99_ms: float
    refusals: int


class Load:
    """An open loop of payments, a third of them for 20 merchants. One in twenty corrects an earlier one.

    Each batch sets off the rule, whose wait counts from the time at which the batch was due.
    """

    def __init__(self, nodes: Nodes, options: argparse.Namespace) -> None:
        self.nodes, self.rate, self.patience = nodes, options.rate, options.patience
        self.dice = dice = random.Random(options.seed)
        self.bodies = [
            f"{dice.randrange(200_000)},{dice.randrange(BUSY_MERCHANTS if dice.random() < 0.35 else MERCHANTS)},"
            f"{min(50_000, dice.lognormvariate(3.4, 1.3)):.2f},{'declined' if dice.random() < 0.07 else 'approved'}"
            for _ in range(500_000)
        ]
        self.sent = 0
        self.due: list[float] = []
        self.seen: dict[int, float] = {}
        self.refusals: list[str] = []
        self.links: queue.Queue[http.client.HTTPConnection] = queue.Queue()
        for writer in range(WRITERS):
            self.links.put(nodes.connect(writer))
        self.stopping = threading.Event()
        self.writer = threading.Thread(target=self.write_all, daemon=True)
        threading.Thread(target=self.follow_rule, daemon=True).start()
        self.writer.start()

    def stop(self) -> None:
        """Returns once every batch is saved."""
        self.stopping.set()
        self.writer.join()

    def timed(self, label: str, action: Callable[[], object]) -> Figures:
        """Prints the rule's waits for the batches that were due during an action. An unseen one counts until now."""
        first, refused = len(self.due), len(self.refusals)
        start, cpu = time.monotonic(), self.nodes.cpu_seconds()
        action()
        end, markers = time.monotonic(), range(first, len(self.due))
        cores = (self.nodes.cpu_seconds() - cpu) / (end - start)
        while not all(marker in self.seen for marker in markers) and time.monotonic() < end + self.patience:
            time.sleep(0.05)
        waits = sorted(1000 * (self.seen.get(marker, time.monotonic()) - self.due[marker]) for marker in markers)
        figures = Figures(waits[len(waits) * 99 // 100], len(self.refusals) - refused)
        print(
            f"{label:<36}{end - start:6.1f} s  rule p50 {waits[len(waits) // 2]:6.0f}  p99 {figures.p99_ms:6.0f} ms"
            f"  nodes' cores {cores:5.2f}  refused writes {figures.refusals} {''.join(self.refusals[refused:][:1])}",
            flush=True,
        )
        return figures

    def follow_rule(self) -> None:
        resume: dict[str, str] = {}
        while not self.stopping.wait(0.1):
            link = self.nodes.connect(0)
            with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
                link.request("GET", "/v1/subscribe/rule", headers=resume)
                for line in link.getresponse():
                    if b'"card_id":' in line:
                        self.seen.setdefault(json.loads(line[6:])["card_id"] - MARKER_CARD, time.monotonic())
                    elif line.startswith(b"id:"):
                        resume["Last-Event-ID"] = line[3:].strip().decode()

    def write_all(self) -> None:
        due = time.monotonic()
        with ThreadPoolExecutor(WRITERS) as pool:
            while not self.stopping.wait(max(0, due - time.monotonic())):
                marker = len(self.due)
                self.due.append(due)
                pool.submit(self.save, self.batch(marker))
                due += BATCH_SECONDS

    def batch(self, marker: int) -> str:
        count = int(self.rate * BATCH_SECONDS)
        corrected = self.dice.sample(range(self.sent), min(self.sent, count // 20))
        ids = [*corrected, *range(self.sent, self.sent + count - len(corrected))]
        self.sent += count - len(corrected)
        now = time.strftime("%F %T", time.gmtime())
        rows = [f"{key},{body},{now}" for key, body in zip(ids, self.dice.choices(self.bodies, k=count), strict=True)]
        rows += [f"{-2 * marker - twin},{MARKER_CARD + marker},0,1,flagged,{now}" for twin in (1, 2)]
        return "\n".join(["payment_id,card_id,merchant_id,amount,status,event_time", *rows])

    def save(self, csv: str) -> None:
        """Rows replace their keys, so a repeat does no harm. A run that was cut short must not wait for these."""
        link = self.links.get()
        for _ in range(300):
            if not threading.main_thread().is_alive():
                break
            try:
                post(link, "/v1/tables/payments/rows?write_mode=parts", "text/csv", csv)
                break
            except (Refused, OSError, http.client.HTTPException) as refusal:
                self.refusals.append(str(refusal))
                link.close()
                time.sleep(0.2)
        self.links.put(link)
