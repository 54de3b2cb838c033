#!/usr/bin/env python3
"""Prints the unlike set: standing queries that each have their own conditions and expressions.

The other sets draw their filters from a few forms, which an index can match together. Here a filter is a random tree
over computed values. There are joins, subqueries and top-Ns, and one view in five reads other views.
"""

import random
from collections.abc import Callable

from make_queries import BRANDS, CHANNELS, COUNTRIES, CURRENCIES, MERCHANTS, print_set, window

# The views so far that have the columns of rollup(). A view reads only earlier ones, so every prefix is a whole set.
rollups: list[str] = []


def quoted(r: random.Random, values: list[str], count: int) -> str:
    return ", ".join(f"'{value}'" for value in r.sample(values, count))


def money(r: random.Random, low: int, high: int) -> str:
    return f"{r.randint(100 * low, 100 * high) / 100:.2f}"


def value(r: random.Random, t: str = "") -> str:
    """A decimal that follows from a payment. It has no division, so that DuckDB computes it exactly."""
    scaled = f"{t}amount * {r.randint(101, 999) / 1000}"
    return r.choice(
        [
            f"{scaled} + {money(r, 0, 3)}",
            f"abs({t}amount - {money(r, 5, 90)})",
            f"least({scaled}, {money(r, 20, 400)})",
            f"CASE WHEN {t}channel = '{r.choice(CHANNELS)}' THEN {scaled} ELSE {money(r, 0, 9)} END",
            f"CASE {t}kind WHEN 'refund' THEN -{t}amount ELSE {scaled} END",
            f"{t}amount + {t}card_id % {r.randint(2, 30)}",
        ]
    )


def narrow(r: random.Random, t: str) -> str:
    """A test that passes about one payment in thirty."""
    modulus, low = r.randint(15, 60), r.randint(5, 90)
    return r.choice(
        [
            f"({t}card_id + {r.randint(1, 99)} * {t}merchant_id::bigint) % {modulus} = {r.randrange(modulus)}",
            f"coalesce({t}device_id, {t}card_id) % {modulus} = {r.randrange(modulus)}",
            f"{t}payment_id % {r.randint(900, 1100)} < {r.randint(20, 50)}",
            f"{t}amount * {r.randint(80, 120) / 100} BETWEEN {low} AND {low * r.uniform(1.05, 1.2):.2f}",
        ]
    )


def wide(r: random.Random, t: str, depth: int = 2) -> str:
    """A tree of tests that passes roughly a fifth of the payments."""
    if depth > 0 and r.random() < 0.5:
        return f"({wide(r, t, depth - 1)} {r.choice(['AND', 'OR'])} {wide(r, t, depth - 1)})"
    return r.choice(
        [
            f"{t}country IN ({quoted(r, COUNTRIES, r.randint(2, 6))})",
            f"lower({t}currency) LIKE '%{r.choice(r.choice(CURRENCIES)).lower()}%'",
            f"{t}channel || {t}country IN ('web{r.choice(COUNTRIES[:5])}', 'app{r.choice(COUNTRIES[:5])}')",
            f"{value(r, t)} > {money(r, 30, 120)}",
            f"({t}status <> 'approved' OR {t}amount < {money(r, 1, 9)})",
            f"{t}merchant_id NOT BETWEEN 1 AND {r.randint(2000, MERCHANTS // 2)}",
        ]
    )


def condition(r: random.Random, t: str = "") -> str:
    return f"{narrow(r, t)} AND {wide(r, t)}"


def item(r: random.Random, t: str = "") -> str:
    return r.choice([f"{t}merchant_id::bigint % {r.randint(20, 900)}", f"{t}card_id % {r.randint(10, 500)}"])


def rollup(r: random.Random) -> str:
    return (
        f"SELECT {item(r)} AS item, {window(r, 1, 5, 15, 60)} AS window_start, count(*) AS total, "
        f"sum({value(r)}) AS worth, {r.choice(['min', 'max'])}({value(r)}) AS extreme "
        f"FROM payments WHERE {condition(r)} GROUP BY 1, 2"
    )


def alert(r: random.Random) -> str:
    return (
        f"SELECT payment_id, upper(channel) || '-' || country AS label, {value(r)} AS worth FROM payments "
        f"WHERE {condition(r)} AND amount > {money(r, 20, 200)}"
    )


def party(r: random.Random) -> tuple[str, str, str]:
    """A table named o, with its join to the payment p, a test of its rows, and a column to group by."""
    return r.choice(
        [
            (
                "cards o",
                f"o.card_id = p.card_id AND o.issuer_id % {r.randint(2, 40)} <> 1 AND o.brand <> '{r.choice(BRANDS)}'",
                "o.country",
            ),
            ("devices o", f"o.device_id = p.device_id AND o.risk_score >= {r.randint(5, 95)}", "o.os"),
            (
                "merchants o",
                f"o.merchant_id = p.merchant_id AND o.mcc + {r.randint(1, 9)} * o.risk_tier > {r.randint(5005, 5090)}",
                "o.country",
            ),
        ]
    )


def joined(r: random.Random) -> str:
    table, on, column = party(r)
    return (
        f"SELECT coalesce({column}, 'none') AS label, {window(r, 5, 60, column='p.event_time')} AS window_start, "
        f"count(*) AS total, sum({value(r, 'p.')}) AS worth FROM payments p {r.choice(['JOIN', 'LEFT JOIN'])} {table} "
        f"ON {on} WHERE {condition(r, 'p.')} GROUP BY 1, 2"
    )


def subquery(r: random.Random) -> str:
    table, on, _ = party(r)
    test = r.choice(
        [
            f"{r.choice(['EXISTS', 'NOT EXISTS'])} (SELECT 1 FROM {table} WHERE {on})",
            f"p.merchant_id IN (SELECT merchant_id FROM merchants WHERE mcc % {r.randint(2, 50)} < {r.randint(1, 9)})",
            f"p.amount > (SELECT {r.randint(2, 30)} * max(risk_tier) FROM merchants o WHERE o.merchant_id = p.merchant_id)",
        ]
    )
    return (
        f"SELECT {item(r, 'p.')} AS item, count(*) AS total, sum({value(r, 'p.')}) AS worth FROM payments p "
        f"WHERE {condition(r, 'p.')} AND {test} GROUP BY 1"
    )


def ranked(r: random.Random, rows: str, tie: str) -> str:
    return (
        f"SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY window_start ORDER BY worth DESC, {tie}) AS place "
        f"FROM {rows}) ranked WHERE place <= {r.randint(2, 20)}"
    )


def top(r: random.Random) -> str:
    rows = f"SELECT payment_id, {value(r)} AS worth, {window(r, 1, 10, 60)} AS window_start FROM payments"
    return ranked(r, f"({rows} WHERE {condition(r)}) mine", "payment_id")


def over_views(r: random.Random) -> str:
    """Reads one or two earlier views, which may read others in their turn. It has the columns of rollup()."""
    if len(rollups) < 2:
        return rollup(r)
    first, second = r.sample(rollups, 2)
    return r.choice(
        [
            f"SELECT item % {r.randint(3, 40)} AS item, window_start, count(*) AS total, sum(worth) AS worth, "
            f"max(extreme) AS extreme FROM {first} WHERE worth > {money(r, 0, 40)} GROUP BY 1, 2",
            f"SELECT a.item, a.window_start, a.total + coalesce(b.total, 0) AS total, "
            f"a.worth - {r.randint(1, 3)} * coalesce(b.worth, 0) AS worth, a.extreme FROM {first} a "
            f"LEFT JOIN {second} b ON b.item = a.item AND b.window_start = a.window_start",
            f"SELECT item, window_start, total, worth, extreme FROM ({ranked(r, first, 'item')}) best",
        ]
    )


def note_view(name: str) -> None:
    if name.startswith((rollup.__name__, over_views.__name__)):
        rollups.append(name)


# Queries of each kind in every hundred.
MIX: dict[Callable[[random.Random], str], int] = {
    rollup: 30,
    alert: 10,
    joined: 15,
    subquery: 15,
    top: 10,
    over_views: 20,
}


if __name__ == "__main__":
    print_set(MIX, __doc__, note_view)
