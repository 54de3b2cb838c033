# Debezium: refuse what cannot be right

**Problem.** Eleven tests of the known issues showed a Debezium source with a lost row or a wrong answer, and a probe found one more: a topic with two tables' events.
Five rounds of fixes had each closed some cases and left rarer ones. This time each kind got one rule. The options that were not chosen were argued, and none was built or measured.

## One source, one upstream table

A delete, a truncate and a placeholder name a row only by its key. With two sources of a table, nothing says whose row that is.

| option | |
|---|---|
| Order the sources by the WAL, and search each other's topics | It was there, in 884 lines. Six tests still lost rows, and it caused two listed stalls |
| Store each row's source | It costs every row, and a renamed table would keep deleted rows |
| **A table for each source, and a `UNION ALL` view** | The sources of one connector already commit together, so the view shows a moved row once in every version |

The catalog refuses a second source from level 9 on, so two racing statements cannot both pass, and old logs still replay. A reader makes the same check before it reads. All sources of such a table stall, since no rule says which should go on.

A topic can mix tables too. So a source logs the exact connector, database, schema and table of its first event, and stalls at any other (`UpstreamOrigin`). The name in the topic is not enough: Debezium gives `a$` and `a_` one topic.

## A source knows its connector from the start

The sources of a connector wait for each other's parts of a transaction. They used to guess from the form of a renamed topic's name who else might have a part, and tore the transaction if the guess failed.
Now a source on an empty topic is refused unless options tell its connector and table. A name like `shop.public.a` counts only if `shop.transaction` exists, because a router can make any name. Other programs that write the format waive `transactions`.
Waiting for every source that has had no event was the other option. One empty topic would stall all connectors for good.

## Other databases need a revision column

Only PostgreSQL's events have a place by which a repeat is known. A revision that the database raises makes a repeated update lose. A record's timestamp or a default does not, since a repeat gets a new one.
Refusing these databases altogether would have cost their users whole transactions.

One case was left, and [was closed later](bugs/repeat-of-another-database-brings-a-row-back.md) by those databases' own places: after a delete, a row with a revision that is no higher is either a repeat or a key that was inserted again. If the tombstone won, the second would be lost for good. The row wins, as before, so a repeat shows a deleted row until its delete is repeated, and the table ends right.
Finding repeats by commit times was weighed. MySQL's may step back in ordinary traffic, and each step would search the topic. No such database is tested here.

## A waiver never overrides a failed check

`unchecked` had 27 names, and most let a source go on against a check that had failed. Six are left, each for something that the source cannot find out. A source with any other stalls until that is taken out.
The code that told two rows of a deferrable key apart is gone. A source that may not ask the database still keeps a set of its transaction's new keys, and stalls at a delete of one. Without that, waiving `database` would have turned a stall into a wrong row.

## The comparison covers every value

Refusing topics with records and partitioned tables would have changed most users' first steps. So a table equals its topic, and the comparison finds what the connector never sent.

| it left out | now |
|---|---|
| floats, JSON, arrays, bytes and the ends of texts | The database's text goes through the source's own conversion. A text or JSON column is read as the database's type on both sides, since Debezium spells values otherwise (`ComparedColumn`) |
| keys of other types, such as decimals | Any key that both sides can look up |
| tables with a retention or a later start | Only a missing row is excused there |
| sources that began on an empty topic, and accepted tables | Each new baseline is compared, so `accept_table` also proves the mending |
| a failure, which was only logged | The source shows as stalled while a due comparison cannot be made |

Hashing long values in the database would save traffic, but the two sides spell arrays and documents differently. So whole values are read, and a page shrinks to a quarter whenever it passes the driver's 16 MB.

**Tests.** `DebeziumRefusalsTest`, the comparisons in `UpstreamChecksTest`, and `test_refused_debezium_sources_stall.py` for the upgrade.
