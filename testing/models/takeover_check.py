#!/usr/bin/env python3
"""Searches every state of a small model of one shard's log, under its rule and under shortcuts of it.

usage: takeover_check.py [--quick | NAME ...]        with neither, all cases

The rule (docs/internals/log.md). A log has n keepers, of which three are replicas. In a wide term
a record is committed once w keepers have synced it, and in a narrow term once the replicas have.
A ballot is a term and a round. Only a roster makes a term, and it names each keeper's process.
Any round may begin at any moment, with no roster and no timing assumption:

 1. A keeper answers or syncs only in a term that names its present process, and never for a
    ballot below one that it has answered. That promise is in memory, and is not synced.
 2. A keeper is a veteran once its present process has synced a ballot's opening record, or a later
    record of that ballot.
 3. A leader needs answers from a veteran replica, or else from all that have been replicas. If a
    wide term may have committed since the last term that is known to have opened, it also needs
    them from n - w + 1 veterans, or else from every holder, former keepers included.
 4. It adopts the most recent log, and appends an opening record. It commits nothing before that.
 5. It trims only committed records. A keeper that does not reach the new base starts from there.
 6. Former keepers are let go once a later term is known to have opened.
 7. In a wide term, a spare needs no word from the leader. It reads up to a record of the ballot that
    it follows once w keepers, itself among them, have acknowledged that index in that ballot.

Faults. Any keeper may restart, and up to `bad` come back with an empty disk or an earlier one.
A roster may replace a keeper by a blank newcomer, while the old one runs on and hears nothing.
Messages are late, lost or reordered: each answer, and the sync of each record, is a step of its own.
Any keeper may be a spare, and an acknowledgment may reach it at any later time, even after a restart.

Checked: of any two logs that are ever committed, trimmed away or read, one is a prefix of the other.
That is both "nothing saved is lost" and "a version has one meaning". A record is named by its
ballot and its index. The model leaves out damaged blocks, and takes Paxos for rosters as right.
The code also requires some replica's sync and a spread over machines, which only rule commits out.
"""

from __future__ import annotations

import enum
import sys
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

REPLICAS = 3
NONE = -1
FOREVER = 9

Log = tuple[int, ...]  # The ballot of each record.


class Shortcut(enum.Enum):
    NONE = ""
    RESTARTED_COUNT = "restarted keepers count"
    ONE_VETERAN = "one veteran is enough"
    GIVE_UP = "give up on the last holder"
    OWN_LOG = "a late epoch is empty, whatever was reported"
    CHEAP_OPENING = "a record with no input needs two syncs"
    NO_FENCE = "answers do not fence"
    SAME_TERM = "a restarted keeper goes on in its term"
    NEWCOMERS_COUNT = "newcomers count"
    OLD_RECORDS_COMMIT = "an older ballot's record commits by itself"
    BASE_MAKES_VETERAN = "a keeper that moves to a base is a veteran"
    EARLY_TRIM = "records are trimmed before they commit"
    EARLY_LETTING_GO = "formers and wide terms are forgotten before a later term has opened"
    WITNESSES_VOUCH = "witnesses vouch for narrow terms"
    TALLY_OF_ANY_BALLOT = "a spare counts the acknowledgments of earlier ballots too"
    TALLY_OF_OLD_RECORDS = "a spare reads an older ballot's record once a quorum has it"
    TALLY_WITH_LEADER = "a spare takes the leader to have synced what it has sent"


@dataclass(frozen=True)
class Case:
    name: str
    is_safe: bool
    n: int = 5
    w: int = 3
    terms: tuple[int, ...] = (0, 1)  # Of each ballot, in rising order.
    narrow: tuple[int, ...] = ()  # The narrow terms.
    appends: int = 0  # By each leader but the last, after its opening record.
    trims: bool = False
    restarts: int = 0
    bad: int = 2
    replaces: int = 0
    has_spares: bool = False
    shortcut: Shortcut = Shortcut.NONE
    is_quick: bool = True


class Keeper(NamedTuple):
    is_replica: bool  # Always false if no term is narrow, which merges many states.
    first_term: int = 0  # The first that names its process.
    last_term: int = FOREVER  # The last in which it is a keeper. After that it is a former.
    last_held: int = FOREVER  # The last in which it is a holder.
    is_veteran: bool = False
    promised: int = NONE
    log: Log = ()  # It includes the records that have been trimmed.
    base: int = 0
    has_lost: bool = False
    acknowledged: tuple[int, ...] = ()  # The furthest index in each ballot. Empty if there are no spares.


class Asking(NamedTuple):
    answers: int = 0
    veterans: int = 0
    replica_answers: int = 0
    has_veteran_replica: bool = False
    best: Log = ()


class Leading(NamedTuple):
    log: Log
    syncs: tuple[int, ...]  # For each record.
    base: int = 0


class Term(NamedTuple):
    holders: int
    replica_holders: int
    veterans_needed: int


class State(NamedTuple):
    keepers: tuple[Keeper, ...]  # Sorted, since they differ in nothing else.
    ballots: tuple[Asking | Leading, ...]
    terms: tuple[Term, ...]
    restarts: int = 0
    saved: Log = ()
    is_broken: bool = False

    @property
    def term(self) -> int:
        return len(self.terms) - 1

    def with_keeper(self, at: int, *keepers: Keeper) -> State:
        return self._replace(keepers=tuple(sorted((*self.keepers[:at], *keepers, *self.keepers[at + 1 :]))))

    def with_ballot(self, number: int, ballot: Asking | Leading) -> State:
        return self._replace(ballots=(*self.ballots[:number], ballot, *self.ballots[number + 1 :]))

    def saving(self, log: Log) -> State:
        shorter, longer = sorted((self.saved, log), key=len)
        return self._replace(saved=longer, is_broken=longer[: len(shorter)] != shorter)


Move = tuple[str, State]


def blank(case: Case, is_replica: bool) -> Keeper:
    return Keeper(is_replica, acknowledged=(0,) * len(case.terms) if case.has_spares else ())


def recency(log: Log) -> tuple[int, int]:
    return log[-1] if log else NONE, len(log)


def shared(one: Log, other: Log) -> int:
    length = min(len(one), len(other))
    return next((at for at in range(length) if one[at] != other[at]), length)


def veterans_needed(case: Case, term: int) -> int:
    if term in case.narrow:
        return 0
    return 1 if case.shortcut is Shortcut.ONE_VETERAN else case.n - case.w + 1


def has_heard_enough(case: Case, asking: Asking, term: Term) -> bool:
    veterans = asking.answers if case.shortcut is Shortcut.RESTARTED_COUNT else asking.veterans
    missing = 1 if case.shortcut is Shortcut.GIVE_UP else 0
    covers_wide = veterans >= term.veterans_needed or asking.answers >= term.holders - missing
    covers_narrow = asking.has_veteran_replica or asking.replica_answers >= term.replica_holders
    return covers_wide and (covers_narrow or case.shortcut is Shortcut.WITNESSES_VOUCH)


def answer(case: Case, state: State, at: int, number: int, asking: Asking) -> State:
    keeper = state.keepers[at]
    counts = keeper.is_veteran and case.terms[number] <= keeper.last_term
    heard = Asking(
        asking.answers + 1,
        asking.veterans + counts,
        asking.replica_answers + keeper.is_replica,
        asking.has_veteran_replica or (counts and keeper.is_replica),
        max(asking.best, keeper.log, key=recency),
    )
    return state.with_keeper(at, keeper._replace(promised=number)).with_ballot(number, heard)


def syncs_needed(case: Case, number: int, log: Log, index: int) -> int:
    if case.shortcut is Shortcut.CHEAP_OPENING and number > 0 and index == log.index(number):
        return 2
    return REPLICAS if case.terms[number] in case.narrow else case.w


def sync(case: Case, state: State, at: int, number: int, leading: Leading, index: int) -> State:
    """The keeper takes the leader's record at this index, from 0, in the place of any others."""
    keeper, is_own = state.keepers[at], leading.log[index] == number
    log = leading.log[: index + 1]
    state = state.with_keeper(at, keeper._replace(is_veteran=keeper.is_veteran or is_own, promised=number, log=log))
    if case.terms[number] in case.narrow and not keeper.is_replica:
        return state
    if not is_own and case.shortcut is not Shortcut.OLD_RECORDS_COMMIT:
        return state
    needed = syncs_needed(case, number, leading.log, index)
    count = min(needed, leading.syncs[index] + 1)
    syncs = (*leading.syncs[:index], count, *leading.syncs[index + 1 :])
    state = state.with_ballot(number, leading._replace(syncs=syncs))
    return state.saving(log) if count == needed else state


def committed(case: Case, number: int, leading: Leading) -> int:
    """How many records the leader knows to be committed."""
    counts = enumerate(leading.syncs)
    return max((at + 1 for at, count in counts if count >= syncs_needed(case, number, leading.log, at)), default=0)


def asking_moves(case: Case, state: State, distinct: list[int], number: int, asking: Asking) -> Iterator[Move]:
    term = case.terms[number]
    if has_heard_enough(case, asking, state.terms[term]):
        log = (*(() if case.shortcut is Shortcut.OWN_LOG else asking.best), number)
        syncs = [0] * len(log)
        if case.shortcut is Shortcut.OLD_RECORDS_COMMIT:
            syncs = [sum(shared(one.log, log) > at for one in state.keepers) for at in range(len(log))]
        # It takes the furthest base that it hears of, and may have heard of any.
        bases = {0, *(one.base for one in state.keepers if one.promised == number)}
        for base in sorted(bases):
            yield f"ballot {number} opens with {log}", state.with_ballot(number, Leading(log, tuple(syncs), base))
    for at in distinct:
        keeper = state.keepers[at]
        if keeper.first_term <= term <= keeper.last_held and number > keeper.promised:
            kind = "veteran" if keeper.is_veteran else "fresh keeper"
            yield f"a {kind} with {keeper.log} answers {number}", answer(case, state, at, number, asking)


def leading_moves(case: Case, state: State, distinct: list[int], number: int, leading: Leading) -> Iterator[Move]:
    log, known = leading.log, committed(case, number, leading)
    if known > 0 and log.count(number) <= case.appends and number < len(case.terms) - 1:
        longer = leading._replace(log=(*log, number), syncs=(*leading.syncs, 0))
        yield f"ballot {number} appends", state.with_ballot(number, longer)
    base = len(log) if case.shortcut is Shortcut.EARLY_TRIM else known
    if case.trims and base > leading.base and number < len(case.terms) - 1:
        trimmed = state.with_ballot(number, leading._replace(base=base)).saving(log[:base])
        yield f"ballot {number} trims {log[:base]}", trimmed
    for at in distinct:
        keeper = state.keepers[at]
        if not keeper.first_term <= case.terms[number] <= keeper.last_term:
            continue
        if number < keeper.promised and (case.shortcut is not Shortcut.NO_FENCE or recency(keeper.log)[0] > number):
            continue
        same = shared(keeper.log, log)
        if keeper.base < leading.base:
            moved = keeper._replace(
                is_veteran=keeper.is_veteran or case.shortcut is Shortcut.BASE_MAKES_VETERAN,
                promised=number,
                log=keeper.log if same >= leading.base else log[: leading.base],
                base=leading.base,
            )
            yield f"a keeper with {keeper.log} moves to the base {log[: leading.base]}", state.with_keeper(at, moved)
        if leading.base <= same < len(log):
            text = f"a keeper with {keeper.log} syncs {log[: same + 1]} for {number}"
            yield text, sync(case, state, at, number, leading, same)


def next_term(case: Case, state: State, has_opened: bool) -> State:
    keepers, needed = state.keepers, state.terms[-1].veterans_needed
    if has_opened:
        needed = veterans_needed(case, state.term)
        last = state.term
        if case.shortcut is Shortcut.EARLY_LETTING_GO:
            needed, last = 0, last + 1
        keepers = tuple(
            one._replace(last_held=min(one.last_held, state.term)) if one.last_term < last else one for one in keepers
        )
    holders = [one for one in keepers if one.last_held > state.term]
    needed = max(needed, veterans_needed(case, state.term + 1))
    term = Term(len(holders), sum(one.is_replica for one in holders), needed)
    state = state._replace(terms=(*state.terms, term))
    if state.term == case.terms[-1]:  # No fault follows, so this merges many states.
        state, keepers = state._replace(restarts=0), tuple(one._replace(has_lost=False) for one in keepers)
    return state._replace(keepers=tuple(sorted(keepers)))


def disks_after_restart(case: Case, state: State, keeper: Keeper) -> set[Log]:
    """An old disk may have the start of any leader's log that is less recent than its own."""
    if not keeper.has_lost and sum(one.has_lost for one in state.keepers) >= case.bad:
        return {keeper.log}
    logs = [one.log for one in state.ballots if isinstance(one, Leading)]
    starts = {log[:length] for log in logs for length in range(len(log) + 1)}
    return {keeper.log, *(log for log in starts if recency(log) < recency(keeper.log))}


def fault_moves(case: Case, state: State, distinct: list[int]) -> Iterator[Move]:
    goes_on = case.shortcut is Shortcut.SAME_TERM
    has_next_term = state.term < case.terms[-1]
    if has_next_term:
        yield "a new term", next_term(case, state, False)
        if case.shortcut is Shortcut.EARLY_LETTING_GO or any(
            isinstance(ballot, Leading) and case.terms[number] == state.term and committed(case, number, ballot)
            for number, ballot in enumerate(state.ballots)
        ):
            yield "a new term, which takes the last as opened", next_term(case, state, True)
    elif not goes_on:
        return  # No later term would name a new process, so a restart is the same as silence.
    for at in distinct:
        keeper = state.keepers[at]
        for log in sorted(disks_after_restart(case, state, keeper)) if state.restarts < case.restarts else ():
            fresh = keeper._replace(
                first_term=keeper.first_term if goes_on else state.term + 1,
                is_veteran=False,
                promised=NONE,
                log=log,
                base=keeper.base if log == keeper.log else 0,
                has_lost=keeper.has_lost or log != keeper.log,
            )
            text = f"a keeper with {keeper.log} restarts with {log}"
            yield text, state.with_keeper(at, fresh)._replace(restarts=state.restarts + 1)
        if has_next_term and len(state.keepers) < case.n + case.replaces and keeper.last_term == FOREVER:
            newcomer = blank(case, keeper.is_replica)._replace(
                first_term=state.term + 1, is_veteran=case.shortcut is Shortcut.NEWCOMERS_COUNT
            )
            text = f"the next term replaces a keeper with {keeper.log}"
            yield text, state.with_keeper(at, keeper._replace(last_term=state.term), newcomer)


def acknowledging(case: Case, state: State, keeper: Keeper) -> Keeper:
    """A keeper acknowledges all that it shares with the leader whom it follows, whoever made those records."""
    number = keeper.promised
    if number == NONE or case.terms[number] > keeper.last_term:
        return keeper
    leading = state.ballots[number]
    index = shared(keeper.log, leading.log) if isinstance(leading, Leading) else 0
    return keeper._replace(acknowledged=(*keeper.acknowledged[:number], index, *keeper.acknowledged[number + 1 :]))


def spare_moves(case: Case, state: State) -> Iterator[Move]:
    needed = case.w - (case.shortcut is Shortcut.TALLY_WITH_LEADER)
    for spare in dict.fromkeys(state.keepers):
        number = spare.promised
        if number == NONE or case.terms[number] in case.narrow:
            continue
        first = 0 if case.shortcut is Shortcut.TALLY_OF_ANY_BALLOT else number
        tally = sorted(max(one.acknowledged[first : number + 1]) for one in state.keepers)
        for index in range(min(tally[-needed], spare.acknowledged[number])):
            if spare.log[index] == number or case.shortcut is Shortcut.TALLY_OF_OLD_RECORDS:
                log = spare.log[: index + 1]
                yield f"a spare that follows {number} reads {log}", state.saving(log)


def moves(case: Case, state: State) -> Iterator[Move]:
    if not case.has_spares:
        yield from log_moves(case, state)
        return
    for text, after in log_moves(case, state):
        yield text, after._replace(keepers=tuple(sorted(acknowledging(case, after, one) for one in after.keepers)))
    yield from spare_moves(case, state)


def log_moves(case: Case, state: State) -> Iterator[Move]:
    distinct = [at for at, one in enumerate(state.keepers) if at == 0 or one != state.keepers[at - 1]]
    for number, ballot in enumerate(state.ballots):
        if case.terms[number] > state.term:
            break
        if isinstance(ballot, Asking):
            yield from asking_moves(case, state, distinct, number, ballot)
        else:
            yield from leading_moves(case, state, distinct, number, ballot)
    yield from fault_moves(case, state, distinct)


def search(case: Case) -> tuple[int, set[Log], list[str]]:
    """The number of states, the logs that can be saved, and a shortest way to a violation."""
    replicas = REPLICAS if case.narrow else 0
    founders = sorted(blank(case, at < replicas)._replace(is_veteran=True, promised=0) for at in range(case.n))
    # Ballot 0 is the sitting leader's, which needs no answers.
    ballots: tuple[Asking | Leading, ...] = (Leading((0,), (0,)), *[Asking()] * (len(case.terms) - 1))
    first = State(tuple(founders), ballots, (Term(case.n, replicas, veterans_needed(case, 0)),))
    before: dict[State, State | None] = {first: None}
    queue, saved = deque([first]), set[Log]()
    while queue:
        state = queue.popleft()
        for _, after in moves(case, state):
            if after in before:
                continue
            before[after] = state
            queue.append(after)
            saved.add(after.saved)
            if after.is_broken:
                way = []
                while (earlier := before[after]) is not None:
                    way.append(next(text for text, one in moves(case, earlier) if one == after))
                    after = earlier
                return len(before), saved, way[::-1]
    return len(before), saved, []


CASES = [
    Case("3-of-3", True, n=3, narrow=(0, 1), appends=1, trims=True, restarts=3, replaces=1),
    Case("3-of-5-trimmed", True, appends=1, trims=True, restarts=2, is_quick=False),
    Case("3-of-5-cold", True, restarts=5),
    Case("3-of-5-replaced", True, restarts=1, replaces=2),
    Case("3-of-4-takeovers", True, n=4, terms=(0, 0, 0), appends=1, trims=True, is_quick=False),
    Case("3-of-4-takeover-then-term", True, n=4, terms=(0, 0, 1), restarts=2),
    Case("3-of-4-three-terms", True, n=4, terms=(0, 1, 2), restarts=1, replaces=1, is_quick=False),
    Case("widening", True, narrow=(0,), restarts=2),
    Case("narrowing", True, narrow=(1,), restarts=2),
    Case("narrowed", True, n=4, terms=(0, 1, 2), narrow=(1, 2), restarts=1, is_quick=False),
    Case("4-of-7", True, n=7, w=4, restarts=2),
    Case("4-of-7-trimmed", True, n=7, w=4, appends=1, trims=True, is_quick=False),
    Case("4-of-7-takeovers", True, n=7, w=4, terms=(0, 0, 0), is_quick=False),
    Case("4-of-7-cold", True, n=7, w=4, restarts=7, bad=3),
    Case("4-of-7-takeover-then-term", True, n=7, w=4, terms=(0, 0, 1), restarts=2, is_quick=False),
    Case("4-of-7-replaced", True, n=7, w=4, restarts=2, replaces=2, is_quick=False),
    Case("5-of-9", True, n=9, w=5, restarts=2),
    Case("spares-3-of-5", True, terms=(0, 0), appends=1, trims=True, has_spares=True, is_quick=False),
    Case("spares-3-of-4-takeovers", True, n=4, terms=(0, 0, 0), has_spares=True),
    Case("spares-3-of-5-replaced", True, restarts=2, replaces=1, has_spares=True),
    Case("spares-2-of-3-four-ballots", True, n=3, w=2, terms=(0, 0, 0, 0), has_spares=True, is_quick=False),
    Case("spares-4-of-7", True, n=7, w=4, terms=(0, 0), appends=1, has_spares=True),
    Case("spares-takeover-then-term", True, n=4, terms=(0, 0, 1), restarts=2, has_spares=True, is_quick=False),
    Case("third-bad-disk", False, restarts=3, bad=3),
    Case("plain-majority", False, restarts=1, bad=1, shortcut=Shortcut.RESTARTED_COUNT),
    Case("one-complete-replica", False, shortcut=Shortcut.ONE_VETERAN),
    Case("time-limit", False, restarts=2, shortcut=Shortcut.GIVE_UP),
    Case("skip-as-empty", False, terms=(0, 0), shortcut=Shortcut.OWN_LOG),
    Case("cheap-empty", False, terms=(0, 0, 0), shortcut=Shortcut.CHEAP_OPENING),
    Case("no-fence", False, terms=(0, 0), shortcut=Shortcut.NO_FENCE),
    Case("no-new-term", False, terms=(0, 0), restarts=1, bad=0, shortcut=Shortcut.SAME_TERM),
    Case("blank-newcomer", False, replaces=1, shortcut=Shortcut.NEWCOMERS_COUNT),
    Case("no-opening", False, n=3, w=2, terms=(0, 0, 0, 0), shortcut=Shortcut.OLD_RECORDS_COMMIT),
    Case(
        "veteran-by-base",
        False,
        n=3,
        w=2,
        terms=(0, 1, 2),
        appends=1,
        trims=True,
        replaces=1,
        shortcut=Shortcut.BASE_MAKES_VETERAN,
        is_quick=False,
    ),
    Case("early-trim", False, trims=True, shortcut=Shortcut.EARLY_TRIM),
    Case("early-letting-go", False, replaces=3, shortcut=Shortcut.EARLY_LETTING_GO),
    Case("narrow-at-once", False, narrow=(1,), shortcut=Shortcut.EARLY_LETTING_GO),
    Case("witnesses-vouch", False, n=7, w=4, narrow=(0,), shortcut=Shortcut.WITNESSES_VOUCH),
    Case("stale-tally", False, n=3, w=2, terms=(0, 0, 0), has_spares=True, shortcut=Shortcut.TALLY_OF_ANY_BALLOT),
    Case(
        "unstamped-tally", False, n=3, w=2, terms=(0, 0, 0, 0), has_spares=True, shortcut=Shortcut.TALLY_OF_OLD_RECORDS
    ),
    Case("leader-in-tally", False, n=7, w=4, terms=(0, 0), has_spares=True, shortcut=Shortcut.TALLY_WITH_LEADER),
]


def judge(case: Case) -> tuple[bool, str]:
    """Whether the case ends as it should, and its report."""
    start = time.process_time()
    states, saved, way = search(case)
    # A rule that lets nothing commit would be safe too.
    is_live = any(log and log[-1] == len(case.terms) - 1 for log in saved)
    verdict = f"FAILS in {len(way)} steps" if way else f"safe, with {len(saved) - 1} different logs saved"
    head = f"{case.name}: {verdict}. {states:,} states, {time.process_time() - start:.0f} s. {case.shortcut.value}"
    return not way and is_live if case.is_safe else bool(way), "\n    ".join((head, *way))


def main() -> int:
    names = sys.argv[1:]
    cases = [one for one in CASES if not names or one.name in names or (one.is_quick and names == ["--quick"])]
    surprises = 0
    with ProcessPoolExecutor(4) as pool:
        for is_expected, report in pool.map(judge, cases):
            print(report if is_expected else f"UNEXPECTED {report}", flush=True)
            surprises += not is_expected
    return 1 if surprises or not cases else 0


if __name__ == "__main__":
    sys.exit(main())
