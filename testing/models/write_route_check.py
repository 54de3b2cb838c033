#!/usr/bin/env python3
"""Searches every state of two small models of the write route, under its rules and under shortcuts.

usage: write_route_check.py

The rules are those of docs/internals/write-route.md.

Forwarding. Two shards each log one write of two keys, which both belong to a third shard. That may
split at any moment, and so may a sender. A new term drops all messages, and any shard may lose its
state and start again from its checkpoint. Checked: each key is judged from the same pieces in the
same order every time, each piece once, and what a replay needs is still in a log.

Majority. Two owners have two guests each, and a write comes to the first owner or to its guest. Any
set of nodes is cut off before that, at any step. Checked: a minority acknowledges nothing.

The models have one epoch with writes, and take the log's commits and the trees' covers as right.
"""

from __future__ import annotations

import itertools
import sys
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from typing import NamedTuple

KEYS = (0, 1)
SENDERS = ("a", "b")

# A piece is its write's sender, and the keys that are judged together under one outcome.
Piece = tuple[str, tuple[int, ...]]
Steps = Iterator[tuple[str, Hashable]]


class BrokenError(Exception):
    """A step has broken an invariant."""


class Part(NamedTuple):
    """The receiving shard, or a half of it."""

    keys: tuple[int, ...]
    inbox: tuple[tuple[int, Piece], ...] = ()
    is_judged: bool = False
    is_saved: bool = False


class Route(NamedTuple):
    logs: tuple[str, ...] = ("empty", "empty")  # Then "logged", and at last "trimmed".
    is_sender_split: bool = False
    parts: tuple[Part, ...] = (Part(KEYS),)
    is_behind: bool = False
    is_declined: bool | None = None  # What the receiver's log says, once it has closed.
    first: tuple[tuple[Piece, ...] | None, ...] = (None, None)
    terms: int = 0


def forwarders(state: Route, shortcut: str) -> list[str]:
    """For each shard that must send its part, whose write that has, if any."""
    second_half = ["a" if shortcut == "both halves forward" else ""]
    return [*SENDERS, *(second_half if state.is_sender_split else [])]


def with_part(state: Route, index: int, part: Part) -> Route:
    return state._replace(parts=(*state.parts[:index], part, *state.parts[index + 1 :]))


def new_term(state: Route) -> Route:
    return state._replace(parts=tuple(part._replace(inbox=()) for part in state.parts), terms=state.terms + 1)


def judge(state: Route, index: int, shortcut: str) -> Route:
    part = state.parts[index]
    pieces = [piece for _, piece in part.inbox if piece[0]]
    if shortcut != "pieces in the order of arrival":
        pieces.sort()
    if len(set(pieces)) < len(pieces):
        raise BrokenError("a piece came twice")
    if state.is_behind if shortcut == "a decline is not logged" else state.is_declined:
        pieces = []
    first = list(state.first)
    for key in part.keys:
        if first[key] not in (None, tuple(pieces)):
            raise BrokenError(f"key {key} was judged from {first[key]}, and now from {pieces}")
        first[key] = tuple(pieces)
    return with_part(state._replace(first=tuple(first)), index, part._replace(inbox=(), is_judged=True))


def part_steps(state: Route, index: int, shortcut: str) -> Steps:
    part = state.parts[index]
    senders = forwarders(state, shortcut)
    if part.is_judged:
        yield f"{part.keys} saves a checkpoint", with_part(state, index, part._replace(is_saved=True))
        if state.terms < 3 and not part.is_saved:
            lost = with_part(state, index, part._replace(is_judged=False))
            yield f"{part.keys} loses its state", new_term(lost)
        return
    for place, sender in enumerate(senders):
        log = state.logs[SENDERS.index(sender or "a")]
        if log == "empty" or any(place == heard for heard, _ in part.inbox):
            continue
        if log == "trimmed":
            raise BrokenError(f"{part.keys} needs a record that {sender} has trimmed")
        piece = (sender, part.keys if shortcut == "pieces by the present ring" else KEYS)
        arrived = part._replace(inbox=(*part.inbox, (place, piece)))
        yield f"{part.keys} hears from sender {place}", with_part(state, index, arrived)
    if len(part.inbox) == len(senders) and state.is_declined is not None:
        yield f"{part.keys} judges", judge(state, index, shortcut)


def route_steps(state: Hashable, shortcut: str) -> Steps:
    assert isinstance(state, Route)
    is_safe = (any if shortcut == "a trim after one checkpoint" else all)(part.is_saved for part in state.parts)
    for index, log in enumerate(state.logs):
        if log == "empty" or (log == "logged" and is_safe):
            logs = (*state.logs[:index], "logged" if log == "empty" else "trimmed", *state.logs[index + 1 :])
            yield f"{SENDERS[index]} has {logs[index]}", state._replace(logs=logs)
    yield "the receiver falls behind or catches up", state._replace(is_behind=not state.is_behind)
    if state.is_declined is None:
        yield "the receiver closes", state._replace(is_declined=state.is_behind)
    # A term logs writes only in epochs that no shard had open before it.
    if state.terms < 3 and "empty" not in state.logs:
        if not state.is_sender_split:
            yield "a splits", new_term(state._replace(is_sender_split=True))
        if len(state.parts) == 1:
            halves = tuple(state.parts[0]._replace(keys=(key,)) for key in KEYS)
            yield "the receiver splits", new_term(state._replace(parts=halves))
    for index in range(len(state.parts)):
        yield from part_steps(state, index, shortcut)


OWNERS = (0, 3)
GUESTS = {0: (1, 2), 3: (4, 5)}
NODES = 6


class Proof(NamedTuple):
    gateway: int
    side: frozenset[int] | None = None  # The gateway's, once the network is cut.
    facts: frozenset[tuple[str, int]] = frozenset()
    counts: tuple[tuple[int, int], ...] = ()


def proof_steps(state: Hashable, shortcut: str) -> Steps:
    assert isinstance(state, Proof)

    def has(fact: str, node: int = 0) -> bool:
        return (fact, node) in state.facts

    def learn(fact: str, node: int = 0) -> tuple[str, Proof]:
        return f"{fact} at {node}", state._replace(facts=state.facts | {(fact, node)})

    def links(one: int, other: int) -> bool:
        return state.side is None or (one in state.side) == (other in state.side)

    if state.side is None:
        others = [node for node in range(NODES) if node != state.gateway]
        for size in range(NODES // 2):
            for side in itertools.combinations(others, size):
                yield f"a cut leaves the gateway {side}", state._replace(side=frozenset({state.gateway, *side}))
    elif links(state.gateway, 0) and not has("close", 0):
        yield learn("the write")
    for owner in OWNERS:
        yield learn("close", owner)
        if all(has("close", other) and links(other, owner) for other in OWNERS):
            yield learn("barrier and rows", owner)
        for guest in GUESTS[owner]:
            if links(owner, guest):
                yield learn("earlier progress", guest)
                if has("barrier and rows", owner):
                    yield learn("progress", guest)
        if has("barrier and rows", owner) and owner not in dict(state.counts):
            heard = "earlier progress" if shortcut == "guests count by earlier progress" else "progress"
            guests = [guest for guest in GUESTS[owner] if has(heard, guest) or shortcut == "guests count unheard"]
            yield f"{owner} answers", state._replace(counts=tuple(sorted((*state.counts, (owner, 1 + len(guests))))))
    is_answered = len(state.counts) == len(OWNERS) and all(links(owner, 0) for owner in OWNERS)
    is_proven = 2 * sum(count for _, count in state.counts) > NODES or shortcut == "the epoch's barrier is enough"
    if has("the write") and is_answered and is_proven:
        raise BrokenError("a minority has acknowledged the write")


def search(starts: list[Hashable], steps: Callable[[Hashable, str], Steps], shortcut: str) -> tuple[bool, str]:
    """Says whether the invariants hold, with the number of states or the shortest way to break one."""
    ways: dict[Hashable, tuple[str, ...]] = dict.fromkeys(starts, ())
    queue = deque(starts)
    while queue:
        state = queue.popleft()
        try:
            for step, after in steps(state, shortcut):
                if after not in ways:
                    ways[after] = (*ways[state], step)
                    queue.append(after)
        except BrokenError as broken:
            return False, f"{broken}, after {len(ways[state])} steps\n  " + "; ".join(ways[state])
    return True, f"safe in {len(ways)} states"


def main() -> int:
    route_shortcuts = (
        "both halves forward",
        "pieces in the order of arrival",
        "pieces by the present ring",
        "a decline is not logged",
        "a trim after one checkpoint",
    )
    proof_shortcuts = ("the epoch's barrier is enough", "guests count unheard", "guests count by earlier progress")
    return report(
        [
            ("forwarding", [Route()], route_steps, route_shortcuts),
            ("majority", [Proof(0), Proof(1)], proof_steps, proof_shortcuts),
        ]
    )


def report(models: list[tuple[str, list[Hashable], Callable[[Hashable, str], Steps], tuple[str, ...]]]) -> int:
    """Gives 0 if each model is safe by its rules, and broken by each of its shortcuts."""
    surprises = 0
    for name, starts, steps, shortcuts in models:
        for shortcut in ("", *shortcuts):
            is_safe, found = search(starts, steps, shortcut)
            is_expected = is_safe == (not shortcut)
            print(f"{'' if is_expected else 'UNEXPECTED '}{name}, {shortcut or 'by the rules'}: {found}", flush=True)
            surprises += not is_expected
    return 1 if surprises else 0


if __name__ == "__main__":
    sys.exit(main())
