#!/usr/bin/env python3
"""Measures one machine during a run, for where_time_goes.py and critical_path.py.

watch.py clock PORT SECONDS                         tells the time to the others, for so long
watch.py sample HOST:PORT SECONDS OUT NAME=PID...   samples the nodes' threads, and compares clocks
watch.py steps OUT... NAME=RECORDING...             adds the nodes' recorded events of each span
"""

import json
import lzma
import os
import re
import socket
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
EPOCHS_MAX = 30
FILE_BYTES_MAX = int(os.environ.get("SAMPLE_BYTES_MAX", "240000"))


def tell_time(port: int, seconds: float) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", port))
        server.settimeout(1)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            try:
                _, asker = server.recvfrom(1)
            except TimeoutError:
                continue
            server.sendto(repr(time.time()).encode(), asker)


def compare_clock(address: str) -> dict[str, float]:
    """The quickest of many round trips gives the offset, to within half of that trip."""
    host, port = address.split(":")
    trips = []
    for _ in range(50):
        # A socket for each trip, so that a late answer cannot pass for the next one's.
        with socket.socket(type=socket.SOCK_DGRAM) as client, suppress(TimeoutError):
            client.connect((host, int(port)))
            client.settimeout(0.2)
            sent = time.time()
            client.send(b"?")
            theirs = float(client.recv(64))
            trip = time.time() - sent
            trips.append((trip, theirs - sent - trip / 2))
        time.sleep(0.01)
    trips.sort()
    return {"least_trip": trips[0][0], "median_trip": trips[len(trips) // 2][0], "offset": trips[0][1]}


def counters(nodes: dict[str, str]) -> Counter[str]:
    """Seconds so far: the machine's by state, and each kind of thread's on a core and waiting for one."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    seconds: dict[str, Any] = {f"machine/{s}": int(t) / 100 for s, t in zip(CPU_STATES, ticks, strict=False)}
    found = Counter(seconds)
    for name, pid in nodes.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                kind = re.sub(r"[-# ]*\d+", "", (task / "comm").read_text().strip())
                running, queued, _ = (task / "schedstat").read_text().split()
            except (FileNotFoundError, ProcessLookupError):
                continue
            seconds = {f"running/{name}/{kind}": int(running) / 1e9, f"queued/{name}/{kind}": int(queued) / 1e9}
            found.update(seconds)
    return found


def network_counters() -> Counter[str]:
    """The kernel's counts of packets, losses and repeats, by protocol and by device."""
    found: Counter[str] = Counter()
    lines = (Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()).splitlines()
    for names, values in zip(lines[::2], lines[1::2], strict=True):
        protocol, *keys = names.split()
        found.update({protocol + key: int(value) for key, value in zip(keys, values.split()[1:], strict=True)})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *counts = line.split()
        columns = {"bytes in": 0, "packets in": 1, "dropped in": 3, "bytes out": 8, "packets out": 9, "dropped out": 11}
        found.update({device + key: int(counts[column]) for key, column in columns.items()})
    return found


def sample(clock: str, seconds: float, nodes: dict[str, str]) -> dict[str, Any]:
    first_clock = compare_clock(clock)
    start, before, network = time.time(), counters(nodes), network_counters()
    time.sleep(seconds)
    end, after = time.time(), counters(nodes)
    network = network_counters() - network
    clocks = [first_clock, compare_clock(clock)]
    return {"start": start, "end": end, "clocks": clocks, "seconds": after - before, "network": network}


def events(recording: str) -> list[tuple[float, str, list[Any]]]:
    """Each is its time, its type, and its fields."""
    java = Path(os.environ["JAVA_HOME"], "bin", "java")
    lines = subprocess.check_output([java, "-Xmx256m", Path(__file__).with_name("PrintEvents.java"), recording])
    found = [json.loads(line) for line in lines.splitlines()]
    return sorted(((micros / 1e6, kind, fields) for micros, kind, *fields in found), key=lambda each: each[0])


def add_events(seen: dict[str, Any], recorded: dict[str, list[tuple[float, str, list[Any]]]]) -> None:
    """Times become milliseconds since the sample's start."""
    seen["events"] = {node: [] for node in recorded}
    seen["messages"] = defaultdict(lambda: [0, 0])
    hops: dict[int, dict[str, list[list[Any]]]] = defaultdict(lambda: defaultdict(list))
    for node, found in recorded.items():
        for at, kind, fields in found:
            if not seen["start"] <= at <= seen["end"]:
                continue
            millis = round((at - seen["start"]) * 1000, 1)
            if kind == "dunlin.EpochStep":
                seen["events"][node].append([millis, fields[0], fields[1].lower(), fields[2]])
            elif kind == "dunlin.Hop":
                hops[fields[0]][node].append([millis, *fields[1:]])
            elif kind == "dunlin.Message":
                seen["messages"][fields[0]][0] += fields[2]
                seen["messages"][fields[0]][1] += fields[1] * fields[2]
            else:
                seen["events"][node].append([millis, kind, round(fields[0] / 1000, 1)])
    seen["hops"] = {
        epoch: {node: in_columns(rows) for node, rows in hops[epoch].items()} for epoch in sorted(hops)[:EPOCHS_MAX]
    }


def in_columns(rows: list[list[Any]]) -> list[list[Any]]:
    """Columns compress better. The first has the tenths of a millisecond from each event to the next."""
    times, *others = zip(*rows, strict=True)
    gaps = [round(10 * later) - round(10 * earlier) for earlier, later in pairwise([0, *times])]
    return [gaps, *map(list, others)]


def save(seen: dict[str, Any], file: Path) -> None:
    """Leaves out the last epochs' hops if the file would be too large."""
    while (
        len(packed := lzma.compress(json.dumps(seen, separators=(",", ":")).encode())) > FILE_BYTES_MAX and seen["hops"]
    ):
        seen["hops"] = dict(list(seen["hops"].items())[: len(seen["hops"]) * 4 // 5])
    file.write_bytes(packed)


def add_steps(samples: list[str], recordings: dict[str, str]) -> None:
    with ThreadPoolExecutor(4) as pool:
        recorded = dict(zip(recordings, pool.map(events, recordings.values()), strict=True))
    for file in map(Path, samples):
        seen = json.loads(lzma.decompress(file.read_bytes()))
        add_events(seen, recorded)
        save(seen, file)


def named(arguments: list[str]) -> dict[str, str]:
    return dict(each.split("=") for each in arguments)


def main() -> None:
    match sys.argv[1:]:
        case ["clock", port, seconds]:
            tell_time(int(port), float(seconds))
        case ["sample", clock, seconds, out, *nodes]:
            Path(out).write_bytes(lzma.compress(json.dumps(sample(clock, float(seconds), named(nodes))).encode()))
        case ["steps", *files]:
            add_steps([each for each in files if "=" not in each], named([each for each in files if "=" in each]))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
