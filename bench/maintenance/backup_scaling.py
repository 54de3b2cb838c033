#!/usr/bin/env python3
"""Times full backups of the same payments from clusters of several sizes, by the nodes and by the command.

A time runs from when the checkpoint is held, so it leaves out the command's start and its wait for that.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from live_load import await_line, cluster, parser_of, started, tollgate

REPEATS = 4


def megabytes_a_second(node: str, place: Path, *mover: str) -> float:
    with started("backup", "--connect", node, "--to", place, *mover) as command:
        if not await_line(command, "saving version"):
            sys.exit("the backup has not begun")
        start = time.monotonic()
        if not await_line(command, "backup "):
            sys.exit("the backup has failed")
        seconds = time.monotonic() - start
    size = sum(file.stat().st_size for file in place.iterdir())
    shutil.rmtree(place)
    return size / 1e6 / seconds


def main() -> None:
    parser = parser_of(__doc__, seconds=1)
    parser.add_argument("--sizes", type=int, nargs="+", default=[3, 6, 12], help="nodes, in place of --nodes")
    parser.add_argument("--place", default="/dev/shm", help="a folder that is quicker than all nodes together")
    parser.set_defaults(views=1, rate=1000, warm_up=1, cores_per_node=2, heap_mb=4000)
    options = parser.parse_args()
    for size in options.sizes:
        options.nodes = size
        with (
            tempfile.TemporaryDirectory() as name,
            tempfile.TemporaryDirectory(dir=options.place) as places,
            cluster(Path(name, "nodes"), options) as node,
        ):
            with tollgate(node, Path(name, "trace.csv"), options):
                pass
            for title, mover in (("the nodes", ["--by-nodes"]), ("the command", [])):
                speeds = [megabytes_a_second(node, Path(places, "backup"), *mover) for _ in range(REPEATS)]
                print(f"{size} nodes, by {title}: {', '.join(f'{speed:.0f}' for speed in speeds)} MB/s", flush=True)


if __name__ == "__main__":
    main()
