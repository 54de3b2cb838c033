#!/usr/bin/env python3
"""Prints where the time of an epoch goes, from each machine's file of watch.py: where_time_goes.py FILE..."""

import json
import lzma
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

# By epoch, step and node, in milliseconds of the common clock.
Times = dict[int, dict[str, dict[str, float]]]


@dataclass
class Machine:
    seen: dict[str, Any]

    @property
    def span(self) -> float:
        return float(self.seen["end"] - self.seen["start"])

    def millis(self, since_start: float) -> float:
        """Converts to the common clock, whose offset is known at both ends of the span."""
        first, last = (clock["offset"] for clock in self.seen["clocks"])
        offset = first + (last - first) * since_start / 1000 / self.span
        return float((self.seen["start"] + offset) * 1000 + since_start)

    def share(self, state: str) -> float:
        """The share of all its cores' time."""
        states = {key: value for key, value in self.seen["seconds"].items() if key.startswith("machine/")}
        return float(states.get(f"machine/{state}", 0) / sum(states.values()))

    def pauses(self, node: str, kind: str) -> list[tuple[float, float]]:
        return [(self.millis(event[0]), event[2]) for event in self.seen["events"][node] if event[1] == kind]


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))]


def whole_epochs(machines: dict[str, Machine]) -> Times:
    """Leaves out the epochs at the ends of the machines' spans. A node may own its shard for only part of one."""
    times: Times = defaultdict(lambda: defaultdict(dict))
    firsts, lasts = [], []
    for node, machine in machines.items():
        steps = [event for event in machine.seen["events"][node] if len(event) == 4]
        for at, epoch, step, route in steps:
            times[epoch][f"{route}: {step}"][node] = machine.millis(at)
        if steps:
            firsts.append(max(epoch for _, epoch, _, _ in steps[:20]))
            lasts.append(min(epoch for _, epoch, _, _ in steps[-20:]))
    return {epoch: times[epoch] for epoch in range(int(median(firsts)) + 3, int(median(lasts)) - 2)}


def begin(steps: dict[str, dict[str, float]]) -> float:
    return min(min(by_node.values()) for by_node in steps.values())


def print_phases(times: Times) -> None:
    marks: dict[str, list[list[float]]] = defaultdict(list)
    for steps in times.values():
        zero = begin(steps)
        for step, by_node in steps.items():
            since = [at - zero for at in by_node.values()]
            marks[step].append([percentile(since, 0.5), percentile(since, 0.9), max(since)])
    begins = [begin(steps) for steps in times.values()]
    print(f"{len(times)} epochs, {(begins[-1] - begins[0]) / (len(begins) - 1):.0f} ms apart on average.")
    print("Milliseconds since the first node began to close the epoch.\n")
    print("| step | epochs | half | 90% | last | tail | slowest 1%: half | 90% | last |\n" + "|---" * 9 + "|")
    for step, rows in sorted(marks.items(), key=lambda each: median(row[0] for row in each[1])):
        columns = [[row[i] for row in rows] for i in range(3)]
        figures = [*map(median, columns), median(row[2] - row[1] for row in rows)]
        figures += [percentile(column, 0.99) for column in columns]
        print(f"| {step} | {len(rows)} | " + " | ".join(f"{each:.0f}" for each in figures) + " |")


def print_threads(title: str, nodes: dict[str, Machine]) -> None:
    cores: dict[str, dict[str, float]] = {"running": defaultdict(float), "queued": defaultdict(float)}
    for node, machine in nodes.items():
        for key, seconds in machine.seen["seconds"].items():
            state, *rest = key.split("/", 2)
            if rest[0] == node:
                cores[state][rest[1]] += seconds / machine.span / len(nodes)
    print(f"\n{len(nodes)} {title} used {sum(cores['running'].values()):.3f} cores each.\n")
    print("| thread | on a core | waiting for a core |\n|---|---|---|")
    for kind, share in sorted(cores["running"].items(), key=lambda each: -each[1])[:10]:
        print(f"| {kind} | {share:.1%} | {cores['queued'][kind]:.1%} |")
    for kind in ("jdk.FileForce", "jdk.GCPhasePause"):
        lengths = [length for node, machine in nodes.items() for _, length in machine.pauses(node, kind)] or [0]
        share = sum(lengths) / 1000 / sum(machine.span for machine in nodes.values())
        print(f"\n{kind}: {share:.1%} of the time. p50 {median(lengths)} ms, p99 {percentile(lengths, 0.99)}.")


def print_machines(machines: list[Machine]) -> None:
    print("\n| state of a machine's cores | median | 90% | most |\n|---|---|---|---|")
    for state in ("user", "nice", "system", "softirq", "iowait", "steal", "idle"):
        shares = [machine.share(state) for machine in machines]
        print(f"| {state} | {median(shares):.1%} | {percentile(shares, 0.9):.1%} | {max(shares):.1%} |")
    for kind in ("least_trip", "median_trip"):
        trips = [machine.seen["clocks"][0][kind] * 1000 for machine in machines]
        print(f"\n{kind}: {median(trips):.2f} ms on the median machine, {max(trips):.2f} on the worst.")


def print_stragglers(times: Times, machines: dict[str, Machine]) -> None:
    """Charges the time from the 90th percentile to the last, of each sending step, to the last node."""
    tail: dict[str, float] = defaultdict(float)
    counts: Counter[str] = Counter()
    collecting = 0.0
    for steps in times.values():
        for step, by_node in steps.items():
            if step.endswith(": sent"):
                node = max(by_node, key=lambda each: by_node[each])
                start, end = percentile(list(by_node.values()), 0.9), by_node[node]
                tail[node.split(":")[0]] += end - start
                counts[node.split(":")[0]] += 1
                for at, length in machines[node].pauses(node, "jdk.GCPhasePause"):
                    collecting += max(0, min(end, at + length) - max(start, at))
    hosts = {node.split(":")[0]: machine for node, machine in machines.items()}
    whole = sum(tail.values())
    print(f"\nThe last sender was collecting garbage for {collecting / whole:.1%} of the tails' time.\n")
    print("| machine of the last sender | of the tails' time | times last | steal | idle |\n|---|---|---|---|---|")
    for host, millis in sorted(tail.items(), key=lambda each: -each[1])[:10]:
        steal, idle = hosts[host].share("steal"), hosts[host].share("idle")
        print(f"| {host} | {millis / whole:.1%} | {counts[host]} | {steal:.1%} | {idle:.1%} |")
    by_steal = mean(machine.share("steal") for machine in hosts.values())
    by_tail = sum(hosts[host].share("steal") * millis for host, millis in tail.items()) / whole
    print(f"\nSteal: {by_steal:.1%} on the mean machine, and {by_tail:.1%} if each counts by its tails.")


def main() -> None:
    files = [Machine(json.loads(lzma.decompress(Path(name).read_bytes()))) for name in sys.argv[1:]]
    machines = {node: machine for machine in files for node in machine.seen["events"]}
    times = whole_epochs(machines)
    owners = {node for steps in times.values() for by_node in steps.values() for node in by_node}
    print_phases(times)
    print_threads("nodes that run a shard", {node: machines[node] for node in owners})
    if others := machines.keys() - owners:
        print_threads("other nodes", {node: machines[node] for node in others})
    print_machines(files)
    print_stragglers(times, machines)


if __name__ == "__main__":
    main()
