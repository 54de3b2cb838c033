#!/usr/bin/env python3
"""One machine's part of a plan of faults: faults.py START SEED FAULT@SECOND...

START is a Unix time. Every machine draws the same victims from SEED. The settings are those of machine.sh.
"""

import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals

Node = tuple[str, int]

HOSTS = os.environ["HOSTS"].split()
FIRST_PORT = int(os.environ.get("FIRST_PORT", "6432"))
PORTS = range(FIRST_PORT, FIRST_PORT + int(os.environ.get("PER_HOST", "8")))


def send(signal: Signals, ports: list[int]) -> None:
    for port in ports:
        os.kill(int(Path(os.environ["FOLDER"], f"{port}.pid").read_text()), signal)


def stop(ports: list[int], seconds: float) -> None:
    send(SIGSTOP, ports)
    time.sleep(seconds)
    send(SIGCONT, ports)


def starve(ports: list[int]) -> None:
    for _ in range(150):
        stop(ports, 0.12)
        time.sleep(0.08)


def kill(ports: list[int]) -> None:
    send(SIGKILL, ports)
    time.sleep(20)
    subprocess.run([Path(__file__).with_name("machine.sh"), "start", " ".join(map(str, ports))], check=True)


def one_machine(draws: random.Random) -> list[Node]:
    host = draws.choice(HOSTS)
    return [(host, port) for port in PORTS]


def one_in_twenty(draws: random.Random) -> list[Node]:
    nodes = [(host, port) for host in HOSTS for port in PORTS]
    return draws.sample(nodes, max(1, len(nodes) // 20))


FAULTS: dict[str, tuple[Callable[[random.Random], list[Node]], Callable[[list[int]], None]]] = {
    "starve": (one_machine, starve),
    "freeze": (one_machine, lambda ports: stop(ports, 3)),
    "kill": (one_in_twenty, kill),
}


def main() -> None:
    start, draws = float(sys.argv[1]), random.Random(int(sys.argv[2]))
    for step in sys.argv[3:]:
        name, second = step.split("@")
        victims, cause = FAULTS[name]
        ports = [port for host, port in victims(draws) if host == os.environ["HOST"]]
        if ports:
            time.sleep(max(0, start + float(second) - time.time()))
            print(round(time.time() * 1000), name, *ports, flush=True)
            cause(ports)


if __name__ == "__main__":
    main()
