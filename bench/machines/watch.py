#!/usr/bin/env python3
"""Measures one machine during a run, for where_time_goes.py.

watch.py clock PORT SECONDS                         tells the time to the others, for so long
watch.py sample HOST:PORT SECONDS OUT NAME=PID...   samples the nodes' threads, and compares clocks
watch.py steps OUT NAME=RECORDING...                adds the nodes' recorded events of that span
"""

import json
import lzma
import os
import re
import socket
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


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


def sample(clock: str, seconds: float, nodes: dict[str, str]) -> dict[str, Any]:
    first_clock = compare_clock(clock)
    start, before = time.time(), counters(nodes)
    time.sleep(seconds)
    end, after = time.time(), counters(nodes)
    return {"start": start, "end": end, "clocks": [first_clock, compare_clock(clock)], "seconds": after - before}


def events(recording: str, start: float, end: float) -> list[list[Any]]:
    """Each is its milliseconds since the start, and then a step's epoch, kind and route, or a pause's length."""
    jfr = Path(os.environ["JAVA_HOME"], "bin", "jfr")
    found = []
    for event in json.loads(subprocess.check_output([jfr, "print", "--json", recording]))["recording"]["events"]:
        values = event["values"]
        at = datetime.fromisoformat(values["startTime"]).timestamp()
        if start <= at <= end:
            if event["type"] == "dunlin.EpochStep":
                rest = [values["epoch"], values["step"].lower(), values["route"]]
            else:
                rest = [event["type"], round(float(values["duration"][2:-1]) * 1000, 1)]
            found.append([round((at - start) * 1000, 1), *rest])
    return sorted(found, key=lambda each: each[0])


def named(arguments: list[str]) -> dict[str, str]:
    return dict(each.split("=") for each in arguments)


def main() -> None:
    match sys.argv[1:]:
        case ["clock", port, seconds]:
            tell_time(int(port), float(seconds))
        case ["sample", clock, seconds, out, *nodes]:
            Path(out).write_bytes(lzma.compress(json.dumps(sample(clock, float(seconds), named(nodes))).encode()))
        case ["steps", out, *nodes]:
            seen = json.loads(lzma.decompress(Path(out).read_bytes()))
            seen["events"] = {name: events(file, seen["start"], seen["end"]) for name, file in named(nodes).items()}
            Path(out).write_bytes(lzma.compress(json.dumps(seen).encode()))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
