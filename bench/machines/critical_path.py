#!/usr/bin/env python3
"""Walks back from an epoch's results through the messages that they waited for: critical_path.py FILE...

The files are those of watch.py. journal/a-round-hop-by-hop.md says what each part of a hop is.
"""

import json
import lzma
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

from where_time_goes import Machine, percentile

SENDING = ["READY", "RELEASED", "PACKING", "PACKED", "SENT"]
SENDING_PARTS = ["hedge", "packer's queue", "pack", "loop's queue"]
PARTS = ["close", "commit", "worker", *SENDING_PARTS, "link", "wire", "socket", "take", "decode"]
CLOCKS_ERROR_MILLIS = 10


class Step(NamedTuple):
    at: float
    order: int
    node: str
    route: str
    hop: int
    step: str
    who: str
    place: int
    amount: int


@dataclass
class Leg:
    """One hop of a critical path, and the milliseconds of each of its parts."""

    ready: Step
    covered: Step
    parts: dict[str, float]


class Epoch:
    def __init__(self, steps: list[Step]) -> None:
        self.steps = steps
        self.index: dict[tuple[str, str, int, str], list[Step]] = defaultdict(list)
        self.delivered: dict[str, dict[str, Step]] = defaultdict(dict)
        for step in steps:
            self.index[step.node, step.route, step.hop, step.step].append(step)
            if step.step == "DELIVERED":
                self.delivered[step.route][step.node] = step
        places = {step.node: step.place for step in steps if step.step == "READY"}
        self.closing = {places.get(step.node): step.at for step in steps if step.step == "CLOSING"}
        self.zero = min(self.closing.values(), default=0)

    def before(self, later: Step, hop: int, *kinds: str) -> Step | None:
        """The last earlier step of that node and round."""
        found = [step for kind in kinds for step in self.index.get((later.node, later.route, hop, kind), [])]
        return max((step for step in found if step.order < later.order), key=lambda step: step.order, default=None)

    def written(self, read: Step) -> Step | None:
        found = self.index.get((read.who, read.route, read.hop, "WRITTEN"), [])
        return max((s for s in found if s.who == read.node and s.at < read.at + CLOCKS_ERROR_MILLIS), default=None)

    def leg(self, covered: Step) -> Leg | None:
        """The hop of the message that completed a cover. None if its sender was not recorded."""
        parts: dict[str, float] = {}
        step = cause = self.before(covered, covered.hop, "READ", "SENT")
        if cause is None:
            return None
        parts["take"] = covered.at - cause.at
        if cause.step == "READ":
            written = self.written(cause)
            step = written and self.before(written, covered.hop, "SENT")
            if written is None or step is None:
                return None
            parts["socket"] = min(cause.amount, max(0, cause.at - written.at))
            parts |= {"wire": cause.at - written.at - parts["socket"], "link": written.at - step.at}
        for kind, part in reversed(list(zip(SENDING, SENDING_PARTS, strict=False))):
            earlier = step and self.before(step, covered.hop, kind)
            if step is None or earlier is None:
                return None
            parts[part], step = step.at - earlier.at, earlier
        return step and Leg(step, covered, parts)

    def path(self, delivered: Step, needs: dict[str, set[str]]) -> list[Leg]:
        """The legs from the close to a delivery, or none if the trace has a gap."""
        legs = []
        covered = self.before(delivered, delivered.hop, "COVERED")
        decode = delivered.at - covered.at if covered else 0
        while covered and (leg := self.leg(covered)):
            leg.parts["decode"], decode = decode, 0
            legs.append(leg)
            ready = leg.ready
            covered = self.before(ready, ready.hop - 1, "COVERED")
            if covered and (ready.node, ready.route, ready.hop - 1, "DELIVERED") not in self.index:
                leg.parts["take"] += ready.at - covered.at
                continue
            inputs = [self.delivered[route].get(ready.node) for route in needs[ready.route]]
            last = max((step for step in inputs if step and step.order < ready.order), default=None)
            if last is None:
                closing = min(ready.at, self.closing.get(ready.place, ready.at))
                leg.parts |= {"close": closing - self.zero, "commit": ready.at - closing}
                return legs[::-1]
            leg.parts["worker"] = ready.at - last.at
            covered = self.before(last, last.hop, "COVERED")
            decode = last.at - covered.at if covered else 0
        return []

    def at_owners(self, route: str) -> list[Step]:
        return sorted(step for step in self.delivered[route].values() if step.who == "owner")


def load(files: list[Machine]) -> dict[int, Epoch]:
    """The epochs that nearly all machines have, but for the first and the last, which may be cut."""
    counts = Counter(int(epoch) for machine in files for epoch in machine.seen["hops"])
    epochs = {}
    for number in sorted(epoch for epoch, count in counts.items() if count >= 0.9 * len(files))[1:-1]:
        steps = []
        for machine in files:
            for node, (gaps, *columns) in machine.seen["hops"].get(str(number), {}).items():
                times = [machine.millis(tenths / 10) for tenths in accumulate(gaps)]
                for order, (at, *fields) in enumerate(zip(times, *columns, strict=True)):
                    steps.append(Step(at, order, node, *fields))
        epochs[number] = Epoch(steps)
    return epochs


def find_needs(epochs: Iterable[Epoch]) -> dict[str, set[str]]:
    """A route needs another if an owner nearly always has the other's rows before it sends its own."""
    after: dict[tuple[str, str], list[bool]] = defaultdict(list)
    for epoch in epochs:
        first: dict[tuple[str, str], Step] = {}
        for step in epoch.steps:
            if step.step == "READY" and step.who == "owner":
                first.setdefault((step.node, step.route), step)
        for (node, route), ready in first.items():
            for other, by_node in epoch.delivered.items():
                if other.startswith(("writes", "exchange")) and node in by_node:
                    after[route, other].append(by_node[node].order < ready.order)
    needs = defaultdict(set)
    for (route, other), seen in after.items():
        if mean(seen) > 0.99:
            needs[route].add(other)
    return needs


def print_table(heading: list[str], rows: Iterable[Iterable[object]]) -> None:
    print("\n| " + " | ".join(heading) + " |\n" + "|---" * len(heading) + "|")
    for row in rows:
        print("| " + " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def spread(values: list[float], *shares: float) -> str:
    return ", ".join(f"{percentile(values, share):.0f}" for share in shares) if values else ""


def print_paths(title: str, paths: list[list[Leg]]) -> None:
    print(f"\n## {title}\n\n{len(paths)} paths. Each cell has the median, the mean and the 90th percentile, in ms.")
    rows: dict[tuple[int, int], list[Leg]] = defaultdict(list)
    for path in paths:
        rounds = accumulate((one.ready.route != other.ready.route for one, other in pairwise(path)), initial=1)
        for number, leg in zip(rounds, path, strict=True):
            rows[number, leg.ready.hop].append(leg)

    def cells(parts: list[dict[str, float]]) -> Iterator[str]:
        for values in [[sum(each.values()) for each in parts], *([e.get(part, 0) for e in parts] for part in PARTS)]:
            yield f"{median(values):.0f} {mean(values):.0f} {percentile(values, 0.9):.0f}" if max(values) >= 1 else ""

    table = []
    for (number, hop), legs in sorted(rows.items()):
        route = Counter(leg.ready.route for leg in legs).most_common(1)[0][0]
        spares = f"{mean(leg.ready.who == 'spare' for leg in legs):.0%}"
        table.append([number, route, hop, len(legs), spares, *cells([leg.parts for leg in legs])])
    whole = [{part: sum(leg.parts.get(part, 0) for leg in path) for part in PARTS} for path in paths]
    table.append(["all", "", "", len(paths), "", *cells(whole)])
    print_table(["round", "mostly", "hop", "paths", "by a spare", "all", *PARTS], table)


def print_blame(paths: list[list[Leg]], hosts: dict[str, Machine]) -> None:
    """The wire counts for both of its ends."""
    millis: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for leg in (leg for path in paths for leg in path):
        for part, spent in leg.parts.items():
            if part in ("wire", "socket", "take", "decode"):
                millis[leg.covered.node.split(":")[0]]["receiving"] += spent / len(paths)
            if part not in ("socket", "take", "decode"):
                millis[leg.ready.node.split(":")[0]]["sending"] += spent / len(paths)
    print_table(
        ["machine", "ms of a path: sending", "receiving", "steal", "idle", "segments sent again"],
        [
            [host, spent["sending"], spent["receiving"]]
            + [f"{hosts[host].share(state):.0%}" for state in ("steal", "idle")]
            + [hosts[host].seen["network"].get("Tcp:RetransSegs", 0)]
            for host, spent in sorted(millis.items(), key=lambda each: -sum(each[1].values()))[:12]
        ],
    )


def print_all_messages(epochs: Iterable[Epoch]) -> None:
    print("\n## All messages, on a path or not\n\nEach cell has the median, and the 90th and 99th percentiles.")
    seen: dict[tuple[str, int], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for epoch in epochs:
        for read in epoch.steps:
            written = epoch.written(read) if read.step == "READ" else None
            if written and (sent := epoch.before(written, read.hop, "SENT")):
                row = seen[read.route, read.hop]
                row["bytes"].append(written.amount)
                row["link"].append(written.at - sent.at)
                row["wire"].append(read.at - written.at - read.amount)
                row["socket"].append(read.amount)
                row["spare"].append(sent.who == "spare")
    columns = ["bytes", "link", "wire", "socket"]
    print_table(
        ["route", "hop", "messages", "by a spare", *columns],
        [
            [*key, len(row["bytes"]), f"{mean(row['spare']):.0%}", *(spread(row[c], 0.5, 0.9, 0.99) for c in columns)]
            for key, row in sorted(seen.items())
        ],
    )


def print_traffic(files: list[Machine]) -> None:
    rates: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
    for machine in files:
        for kind, (count, size) in machine.seen["messages"].items():
            rates[kind][0] += count / machine.span / len(files)
            rates[kind][1] += size / 1000 / machine.span / len(files)
    rates["all"] = [sum(rate[at] for rate in rates.values()) for at in (0, 1)]
    print("\n## What the mean machine sent in a second\n\nA route's name is followed by the hop.")
    print_table(["kind", "messages", "kB"], [[kind, *rate] for kind, rate in sorted(rates.items()) if rate[0] >= 1])
    wanted = ("Retrans", "Timeouts", "LossProbes", "DelayedACKs", "Errors", "Drop", "dropped", "bytes", "packets")
    names = {name for machine in files for name in machine.seen["network"] if any(word in name for word in wanted)}
    counts = {name: [each.seen["network"].get(name, 0) / each.span for each in files] for name in sorted(names)}
    print_table(["the kernel's count: median, 90%, most", ""], [[n, spread(c, 0.5, 0.9, 1)] for n, c in counts.items()])


def main() -> None:
    files = [Machine(json.loads(lzma.decompress(Path(name).read_bytes()))) for name in sys.argv[1:]]
    hosts = {node.split(":")[0]: machine for machine in files for node in machine.seen["events"]}
    epochs = [epoch for epoch in load(files).values() if epoch.closing]
    needs = find_needs(epochs)
    arrivals = defaultdict(list)
    for epoch in epochs:
        for route in list(epoch.delivered):
            if owners := epoch.at_owners(route):
                arrivals[route].append([percentile([s.at - epoch.zero for s in owners], p) for p in (0.5, 0.9, 1)])
    middles = {route: [median(column) for column in zip(*rows, strict=True)] for route, rows in arrivals.items()}
    routes = sorted(middles, key=lambda route: middles[route])
    print(f"{len(epochs)} epochs. Milliseconds from the first close until the owners had a route's rows.")
    print_table(
        ["route", "epochs", "half", "90%", "last", "needs"],
        [[route, len(arrivals[route]), *middles[route], ", ".join(sorted(needs[route]))] for route in routes],
    )
    for route in ("barrier", routes[-1]):
        for title, share in (("the typical owner", 0.5), ("the last owner", 1)):
            ends = [(epoch, owners) for epoch in epochs if (owners := epoch.at_owners(route))]
            paths = [epoch.path(owners[int(share * (len(owners) - 1))], needs) for epoch, owners in ends]
            if paths := [path for path in paths if path]:
                print_paths(f"To {route}, at {title}", paths)
                print_blame(paths, hosts)
    print_all_messages(epochs)
    print_traffic(files)


if __name__ == "__main__":
    main()
