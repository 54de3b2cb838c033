#!/usr/bin/env python3
"""Measures what thousands of filtered subscribers, one for each merchant's dashboard, do to a fraud rule.

    bench/neighbours/dashboards.py ./dunlin --subscribers 9000 --rate 30000

It times the rule alone, beside the dashboards, and while they reconnect at once. It exits with 1
if a write was refused, or if any dashboard has ended or its copy differs from the view.
"""

import argparse
import contextlib
import multiprocessing
import resource
import select
import signal
import socket
import struct
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any

from payments_rig import Load, Nodes, add_options, scratch_cluster

VIEW = (
    "CREATE MATERIALIZED VIEW dashboard AS SELECT merchant_id, date_trunc('minute', event_time) AS minute,"
    " count(*) AS sales, sum(amount) AS spend FROM payments GROUP BY 1, 2"
)
DASHBOARDS_A_PROCESS = 2_500
LOGINS_A_PROCESS = 64
READ_GAP_SECONDS = 0.1
LOGIN_SECONDS_MAX = 60

Rows = dict[str, tuple[str, str]]


class Dashboard:
    """One subscriber, over PostgreSQL's protocol. It parses what it has read only when asked, to spare the CPU."""

    def __init__(self, merchant: int) -> None:
        self.merchant = merchant
        self.rows: Rows = {}
        self.version = 0
        self.pending: list[list[str]] = []
        self.unparsed = bytearray()
        self.link = socket.socket()
        self.error = ""

    def connect(self, port: int, user: str, resumes: bool) -> None:
        """A node drops some of a crowd that has yet to log in, and those try again."""
        self.pending, self.unparsed = [], bytearray()
        self.rows = self.rows if resumes else {}
        after = f" AFTER {self.version}" if resumes else ""
        start = f"\0\3\0\0user\0{user}\0database\0dunlin\0\0".encode()
        query = f"COPY (SUBSCRIBE dashboard WHERE merchant_id = {self.merchant}{after}) TO STDOUT\0".encode()
        greeting = struct.pack(">I", len(start) + 4) + start + b"Q" + struct.pack(">I", len(query) + 4) + query
        while not self.unparsed:
            self.link.close()
            with contextlib.suppress(ConnectionError):
                self.link = socket.create_connection(("127.0.0.1", port), timeout=LOGIN_SECONDS_MAX)
                self.link.sendall(greeting)
                self.read()

    def read(self) -> bool:
        """Says whether more may come."""
        try:
            more = self.link.recv(1 << 16)
        except OSError:
            more = b""
        self.unparsed += more
        return bool(more)

    def parse(self) -> None:
        at = 0
        while len(self.unparsed) - at >= 5:
            kind, length = struct.unpack_from(">cI", self.unparsed, at)
            if at + 1 + length > len(self.unparsed):
                break
            body = self.unparsed[at + 5 : at + 1 + length]
            at += 1 + length
            if kind == b"d":
                self.apply(body.decode().rstrip("\n").split("\t"))
            elif kind == b"E":
                self.error = body.decode().replace("\0", " ")
        del self.unparsed[:at]

    def apply(self, cells: list[str]) -> None:
        if cells[2] != "progress":
            self.pending.append(cells)
            return
        for _, _, op, merchant, minute, sales, spend in self.pending:
            if int(merchant) != self.merchant or (minute in self.rows) == (op == "insert"):
                self.error = f"an {op} of ({merchant}, {minute}) does not fit its copy"
            self.rows[minute] = (sales, spend)
            if op == "delete":
                del self.rows[minute]
        self.pending, self.version = [], int(cells[0])


class Crowd:
    """The dashboards of one process. Its public methods are the orders that it takes."""

    def __init__(self, nodes: Nodes, user: str, merchants: range, patience: float) -> None:
        self.nodes, self.user, self.patience = nodes, user, patience
        self.all = [Dashboard(merchant) for merchant in merchants]
        self.by_file: dict[int, Dashboard] = {}
        self.poller = select.epoll()

    def connect(self, version: int) -> None:
        self._open(self.all, 0, version)

    def reconnect(self, share: float) -> None:
        """As if their proxy had died. They return after 2 s, to other nodes, and a tenth take a new snapshot."""
        some = self.all[: round(share * len(self.all))]
        for each in some:
            self.by_file.pop(each.link.fileno(), None)
            each.link.close()
        version = int(self.nodes.sql("SELECT _version FROM rule LIMIT 1")[0][0])
        self._drain(2)
        for each in some:
            each.parse()
        self._open(some, 1, version)

    def finish(self, version: int) -> dict[int, Rows | str]:
        """Each copy at that version or a later one, or its error."""
        self._await(self.all, version)
        for each in self.all:
            each.link.close()
        self.by_file.clear()
        return {each.merchant: each.error or each.rows for each in self.all}

    def serve(self, orders: Connection) -> None:
        while True:
            while not orders.poll():
                self._drain(READ_GAP_SECONDS)
            name, argument = orders.recv()
            orders.send(getattr(self, name)(argument))

    def _open(self, some: list[Dashboard], turn: int, version: int) -> None:
        def connect(each: Dashboard) -> None:
            resumes = turn > 0 and each.merchant % 10 != 0
            each.connect(self.nodes.port(each.merchant + turn), self.user, resumes)

        with ThreadPoolExecutor(LOGINS_A_PROCESS) as pool:
            list(pool.map(connect, some))
        for each in some:
            self.by_file[each.link.fileno()] = each
            self.poller.register(each.link, select.EPOLLIN)
        self._await(some, version)

    def _await(self, some: list[Dashboard], version: int) -> None:
        deadline = time.monotonic() + self.patience
        while some and time.monotonic() < deadline:
            self._drain(READ_GAP_SECONDS)
            for each in some:
                each.parse()
            some = [each for each in some if each.version < version and not each.error]
        for each in some:
            each.error = "it is too far behind"

    def _drain(self, seconds: float) -> None:
        time.sleep(seconds)
        for file, _ in self.poller.poll(0, len(self.all)):
            if not self.by_file[file].read():
                self.poller.unregister(file)


def run_crowd(nodes: Nodes, user: str, merchants: range, patience: float, orders: Connection) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    Crowd(nodes, user, merchants, patience).serve(orders)


def start_crowds(nodes: Nodes, user: str, count: int, patience: float) -> Iterator[Connection]:
    processes = -(-count // DASHBOARDS_A_PROCESS)
    for first in range(processes):
        ours, theirs = multiprocessing.Pipe()
        merchants = range(first, count, processes)
        multiprocessing.Process(target=run_crowd, args=(nodes, user, merchants, patience, theirs), daemon=True).start()
        yield ours


def order(crowds: list[Connection], name: str, argument: object) -> list[Any]:
    for crowd in crowds:
        crowd.send((name, argument))
    return [crowd.recv() for crowd in crowds]


def count_wrong(nodes: Nodes, crowds: list[Connection], count: int) -> int:
    expected: dict[int, Rows] = defaultdict(dict)
    texts = "merchant_id, minute::text, sales::text, spend::text"
    for merchant, minute, sales, spend in nodes.sql(f"SELECT {texts} FROM dashboard WHERE merchant_id < {count}"):
        expected[merchant][minute] = (sales, spend)
    version = int(nodes.sql("SELECT _version FROM rule LIMIT 1")[0][0])
    copies = {merchant: copy for some in order(crowds, "finish", version) for merchant, copy in some.items()}
    wrong = [merchant for merchant in range(count) if copies[merchant] != expected[merchant]]
    print(f"{count - len(wrong)} of {count} copies are exact")
    for merchant in wrong[:3]:
        print(f"  merchant {merchant} has {copies[merchant]}")
    return len(wrong)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_options(parser, rate=30_000)
    parser.add_argument("--subscribers", type=int, default=9_000)
    parser.add_argument("--reconnecting", type=int, default=10_000, help="how many of them, at most")
    parser.add_argument("--as-merchant", action="store_true", help="subscribe as a user who may read only the view")
    options = parser.parse_args()
    count = options.subscribers

    def wait() -> None:
        time.sleep(options.seconds)

    with scratch_cluster(options) as nodes:
        nodes.sql(VIEW)
        user = "merchant" if options.as_merchant else "admin"
        if options.as_merchant:
            nodes.sql("CREATE USER merchant PASSWORD 'only for this run'")
            nodes.sql("GRANT SELECT ON dashboard TO merchant")
        crowds = list(start_crowds(nodes, user, count, options.patience))
        load = Load(nodes, options)
        load.timed("warming up", lambda: time.sleep(2 * options.seconds))
        alone = load.timed("no dashboards", wait)
        refused_before = len(load.refusals)
        load.timed(f"{count} connect", lambda: order(crowds, "connect", 1))
        load.timed("warming up", wait)
        beside = load.timed(f"{count} dashboards", wait)
        moving = min(count, options.reconnecting)
        load.timed(f"{moving} reconnect", lambda: order(crowds, "reconnect", moving / count))
        load.timed("after that", wait)
        load.stop()
        wrong = count_wrong(nodes, crowds, count)
        refusals = load.refusals[refused_before:]
        print(f"the rule's p99 grew {beside.p99_ms / alone.p99_ms:.2f} times, and {len(refusals)} writes were refused")
        return 1 if wrong or refusals else 0


if __name__ == "__main__":
    sys.exit(main())
