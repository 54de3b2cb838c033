#!/usr/bin/env python3
"""Searches every state of a small model of an owner that a spare deposes, under its rules and under shortcuts.

usage: stand_in_check.py

The rules are those of docs/internals/takeover.md.

The owner is asked to log one piece and one batch of the write route, and for one fresh read. A spare
takes the log over twice at most, at any step, and keeps any prefix of what the owner had appended.
The owner hears of that at any later step, and may then take the log back. Checked: the piece is logged
once, the batch is in the epoch at which it is acknowledged, and the read has every acknowledged write.

The model takes the log's ballots as right, which takeover_check.py checks.
"""

from __future__ import annotations

import sys
from collections.abc import Hashable
from typing import NamedTuple

from write_route_check import BrokenError, Steps, report

EPOCHS = 3
TAKEOVERS = 2

# A record is its kind and its epoch.
Record = tuple[str, int]


class State(NamedTuple):
    log: tuple[Record, ...] = ()  # What is committed.
    is_deposed: bool = False
    takeovers: int = 0
    # The owner's side.
    knows_it: bool = False
    read_count: int = 0
    unsent: tuple[Record, ...] = ()  # Appended in its present ballot, and not committed.
    in_doubt: tuple[Record, ...] = ()  # Appended, and not yet read back.
    waiting: frozenset[str] = frozenset({"piece", "batch"})
    batch_epoch: int = 0  # That for whose answers the batch waits.
    is_cut_off: bool = False
    # The last epoch in which another shard may have acknowledged a write when the read came, or 0.
    read_needs: int = 0


def open_epoch(records: tuple[Record, ...]) -> int:
    return 1 + sum(kind == "close" for kind, _ in records)


def own_open_epoch(state: State) -> int:
    """What the owner has read, and then what it has appended."""
    closes = [epoch for kind, epoch in state.log[: state.read_count] + state.in_doubt if kind == "close"]
    return 1 + max(closes, default=0)


def append(state: State, kind: str) -> State:
    record = (kind, own_open_epoch(state))
    return state._replace(
        unsent=(*state.unsent, record),
        in_doubt=(*state.in_doubt, record),
        waiting=state.waiting - {kind},
        batch_epoch=record[1] if kind == "batch" else state.batch_epoch,
    )


def give_up(state: State, shortcut: str) -> State:
    kinds = {kind for kind, _ in state.in_doubt}
    again = kinds & {"piece"} if shortcut != "nothing is appended again" else set()
    return state._replace(in_doubt=(), waiting=state.waiting | again, is_cut_off=state.is_cut_off or "batch" in kinds)


def read_next(state: State, shortcut: str) -> State:
    kind, epoch = record = state.log[state.read_count]
    state = state._replace(read_count=state.read_count + 1)
    if state.in_doubt[:1] == (record,):
        state = state._replace(in_doubt=state.in_doubt[1:])
    elif kind == "close" and state.in_doubt and state.in_doubt[0][1] == epoch:
        state = give_up(state, shortcut)
    if kind == "close" and state.is_cut_off and epoch == state.batch_epoch:
        state = state._replace(waiting=state.waiting | {"batch"}, batch_epoch=0, is_cut_off=False)
    return state


def check(state: State, shortcut: str) -> None:
    pieces = sum(kind == "piece" for kind, _ in state.log)
    is_settled = "piece" not in state.waiting and all(kind != "piece" for kind, _ in state.in_doubt)
    if pieces > 1 or (pieces == 0 and is_settled):
        raise BrokenError(f"the piece is logged {pieces} times")
    known = state.log if shortcut == "answers pass before the close is read" else state.log[: state.read_count]
    if ("close", state.batch_epoch) in known and ("batch", state.batch_epoch) not in state.log:
        raise BrokenError("a batch is acknowledged that no log has")
    is_proven = not (state.knows_it if shortcut == "a read needs no proof" else state.is_deposed)
    if is_proven and own_open_epoch(state) < state.read_needs:
        raise BrokenError("a fresh read lacks an acknowledged write")


def owner_steps(state: State, shortcut: str) -> Steps:
    if state.read_count < len(state.log):
        yield "the owner reads", read_next(state, shortcut)
    if not state.knows_it:
        for kind in sorted(state.waiting):
            yield f"the owner appends the {kind}", append(state, kind)
        if own_open_epoch(state) == open_epoch(state.log[: state.read_count]) <= EPOCHS:
            yield "the owner closes", append(state, "close")
    if state.is_deposed and not state.knows_it:
        heard = state._replace(knows_it=True)
        yield "the owner hears of it", give_up(heard, shortcut) if shortcut == "all in doubt goes again" else heard
    if state.knows_it:
        back = state._replace(is_deposed=False, knows_it=False, unsent=())
        while back.read_count < len(back.log):
            back = read_next(back, shortcut)
        yield "the owner takes the log back", give_up(back, shortcut)


def steps(state: Hashable, shortcut: str) -> Steps:
    assert isinstance(state, State)
    check(state, shortcut)
    yield from owner_steps(state, shortcut)
    if state.read_needs == 0:
        yield "the read comes", state._replace(read_needs=open_epoch(state.log))
    if state.is_deposed:
        if open_epoch(state.log) <= EPOCHS:
            yield "the spare closes", state._replace(log=(*state.log, ("close", open_epoch(state.log))))
        return
    if state.unsent:
        yield "a commit", state._replace(log=state.log + state.unsent[:1], unsent=state.unsent[1:])
    if state.takeovers < TAKEOVERS:
        for kept in range(len(state.unsent) + 1):
            log = state.log + state.unsent[:kept]
            yield f"a takeover keeps {kept}", state._replace(log=log, is_deposed=True, takeovers=state.takeovers + 1)


if __name__ == "__main__":
    SHORTCUTS = (
        "nothing is appended again",
        "all in doubt goes again",
        "answers pass before the close is read",
        "a read needs no proof",
    )
    sys.exit(report([("stand-in", [State()], steps, SHORTCUTS)]))
