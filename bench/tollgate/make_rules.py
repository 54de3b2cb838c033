#!/usr/bin/env python3
"""Prints fraud rules over the Tollgate tables. Half are relative to now(), and half have an as-of join.

With --windowed it prints rules of the same segments over fixed windows instead, to compare their cost.
"""

import random
import sys
from collections.abc import Callable

from make_queries import print_set, segment, window


def recent(r: random.Random) -> str:
    return f"event_time > now() - INTERVAL '{r.randint(20, 600)} seconds'"


def velocity(r: random.Random) -> str:
    return (
        f"SELECT card_id, count(*) AS uses, sum(amount) AS spend FROM payments WHERE {segment(r)} AND {recent(r)} "
        f"GROUP BY 1 HAVING count(*) >= {r.randint(2, 4)}"
    )


def merchant_surge(r: random.Random) -> str:
    return (
        f"SELECT merchant_id, count(*) AS uses, sum(amount) AS spend FROM payments WHERE {segment(r)} AND {recent(r)} "
        f"GROUP BY 1 HAVING sum(amount) > {r.randint(200, 2000)}"
    )


def as_of(key: str, condition: str) -> str:
    """Each payment with the last one before it that has its key and meets a condition. Those never tie."""
    return (
        "SELECT p.payment_id, p.amount, e.amount AS earlier FROM payments p ASOF JOIN "
        f"(SELECT {key}, event_time, max(amount) AS amount FROM payments WHERE {condition} GROUP BY 1, 2) e "
        f"ON e.{key} = p.{key} AND e.event_time < p.event_time"
    )


def against_reference(r: random.Random) -> str:
    """As with exchange rates, a few keys have all payments, and their reference changes all the time."""
    return f"{as_of('currency', 'amount > 1000')} WHERE {segment(r, 'p.')} AND p.amount * {r.randint(2, 9)} > e.amount"


def after_refund(r: random.Random) -> str:
    joined = as_of("merchant_id", "kind = 'refund'")
    return f"{joined} WHERE {segment(r, 'p.')} AND p.amount > {r.randint(10, 40)} * e.amount"


def after_decline(r: random.Random) -> str:
    joined = as_of("card_id", "status = 'declined'")
    soon = f"p.event_time < e.event_time + INTERVAL '{r.randint(5, 120)} seconds'"
    return f"{joined} WHERE {segment(r, 'p.')} AND p.amount > {r.randint(2, 9)} * e.amount AND {soon}"


def card_window(r: random.Random) -> str:
    return (
        f"SELECT card_id, {window(r, 1, 5)} AS window_start, count(*) AS uses, sum(amount) AS spend FROM payments "
        f"WHERE {segment(r)} GROUP BY 1, 2 HAVING count(*) >= {r.randint(2, 4)}"
    )


def merchant_window(r: random.Random) -> str:
    return (
        f"SELECT merchant_id, {window(r, 1, 5)} AS window_start, count(*) AS uses, sum(amount) AS spend FROM payments "
        f"WHERE {segment(r)} GROUP BY 1, 2 HAVING sum(amount) > {r.randint(200, 2000)}"
    )


Mix = dict[Callable[[random.Random], str], int]

# Rules of each kind in every hundred.
RULES: Mix = {velocity: 25, merchant_surge: 25, against_reference: 20, after_refund: 15, after_decline: 15}
WINDOWED: Mix = {card_window: 50, merchant_window: 50}


if __name__ == "__main__":
    is_windowed = "--windowed" in sys.argv
    sys.argv = [argument for argument in sys.argv if argument != "--windowed"]
    print_set(WINDOWED if is_windowed else RULES, __doc__)
