#!/usr/bin/env python3
"""Runs up to four small clusters side by side, and prints each one's CPU time for an event.

usage: run.py NAME:RATE:SET:SCENARIO ...   in the root of a checkout. SET is full, unlike, nomax or idnomax.
A NAME that ends in + turns the one shuffle on.
"""

import glob
import os
import re
import shutil
import subprocess as sp
import sys
import tempfile
import threading
import time

CORES = [int(c) for c in os.environ.get("CORES", ",".join(map(str, range(32)))).split(",")]
NODE_CORES, HEAP = int(os.environ.get("NODE_CORES", "2")), os.environ.get("HEAP", "7g")
COUNT, WARM, SPAN = os.environ.get("COUNT", "3000"), int(os.environ.get("WARM", "40")), int(os.environ.get("SPAN", "24"))
os.environ["DUNLIN_CACHE"] = "off"


def queries(kind: str) -> str:
    maker = "unlike" if kind == "unlike" else "queries"
    lines = sp.check_output(["python3", f"bench/tollgate/make_{maker}.py", "--seed", "90418", "--count", COUNT], text=True)
    return "".join(
        re.sub(r"\b(max|min)\(", "sum(", line)
        if kind == "nomax" or (kind == "idnomax" and "merchant_id," in line.split(" FROM ")[0])
        else line
        for line in lines.splitlines(keepends=True)
    )


def nanos(pids: list[int]) -> dict[str, tuple[str, int]]:
    found = {}
    for task in (t for pid in pids for t in glob.glob(f"/proc/{pid}/task/*")):
        try:
            found[task] = (open(task + "/comm").read(), int(open(task + "/schedstat").read().split()[0]))
        except OSError:
            pass
    return found


def run(place: int, spec: str) -> None:
    name, rate, kind, scenario = spec.split(":")
    own = CORES[place * 8 : place * 8 + 8]
    cores, rest = ",".join(map(str, own[: 3 * NODE_CORES])), ",".join(map(str, own[3 * NODE_CORES :]))
    folder, port = tempfile.mkdtemp(dir="."), 20100 + 400 * place
    open(f"{folder}/q.sql", "w").write(queries(kind))
    start = f"cluster start --dir {folder}/c --nodes 3 --cores-per-node {NODE_CORES} --shards-per-node {NODE_CORES}"
    start += f" --memory-per-node {HEAP} --port {port} --epoch-millis 100 --java-option=-XX:+AlwaysPreTouch --java-option=-Xms{HEAP}"
    start += " --java-option=-Ddunlin.oneShuffle=true" if name.endswith("+") else ""
    sp.run(["taskset", "-c", cores, "./dunlin", *start.split()], check=True, stdout=sp.DEVNULL)
    pids = [int(open(f"{folder}/c/node-{i}.pid").read().split()[0]) for i in range(3)]
    options = f"--connect {','.join(f'127.0.0.1:{port + i}' for i in range(3))} --rate {rate} --seed 90419 --queries {folder}/q.sql "
    if scenario == "six":
        options += f"--scenario hour-six --retention {WARM - 10}s --for {SPAN + 13}s"
    else:
        options += f"--cards {100000 if kind == 'unlike' else 1000000} --history {0 if kind == 'unlike' else 300000}"
        options += f" --ramp 16s --warm-up {WARM - 16}s --for {SPAN + 2}s"
    env = dict(os.environ, DUNLIN_JAVA_OPTIONS=f"-Xmx3g -Djava.io.tmpdir={folder}")
    bench = sp.Popen(["taskset", "-c", rest, "./dunlin", "bench", *options.split()], stdout=sp.PIPE, stderr=sp.STDOUT, text=True, env=env)
    lines: list[str] = []
    reader = threading.Thread(target=lambda: lines.extend(bench.stdout or []), daemon=True)
    reader.start()
    try:
        while bench.poll() is None and not any("subscribers got" in line for line in lines):
            time.sleep(0.2)
        time.sleep(WARM)
        began, before = time.time(), nanos(pids)
        time.sleep(SPAN)
        after, events = nanos(pids), int(rate) * (time.time() - began)

        def micros(pattern: str) -> str:
            spent = sum(n - before.get(t, ("", 0))[1] for t, (comm, n) in after.items() if re.match(pattern, comm))
            return f"{spent / 1e3 / events:.2f}"

        held = not any(re.search("read the answers|ended the retention", line) for line in lines)
        try:
            bench.wait(int(os.environ.get("END", "22")))
        except sp.TimeoutExpired:
            pass
        told = [" ".join(line.split())[:70] for line in lines if re.match(r"\s*(revision|refused|answers|FAILED|verdict|result)", line)]
        spent = f"{micros('(?!C[12] Compiler)')} us, workers {micros('worker|helper')}" if held else "ENDED EARLY"
        print(name, spent, "|", "; ".join(told)[:220] or lines[-1].strip()[:80], flush=True)
    finally:
        bench.kill()
        for pid in pids:
            os.kill(pid, 9)
        time.sleep(1)
        shutil.rmtree(folder, ignore_errors=True)


runs = [threading.Thread(target=run, args=each) for each in enumerate(sys.argv[1:])]
for each in runs:
    each.start()
for each in runs:
    each.join()
