# Serving the PostgreSQL protocol

The options that were not chosen here were argued, not built.

**Blocking code on a virtual thread.** A session reads like the protocol's description. The price is that a thread waiting
for the engine does not see its client leave. Progress rows would show it by a failed write, but a stalled cluster sends
none. A reader thread for each connection would add a hand-off to every message. So a wait that passes 100 ms starts one
read on another thread. It must read whole messages, not one byte, because a driver's Sync is already behind its Execute.

**ROLLBACK.** Statements are saved as they run. Holding a transaction's writes until `COMMIT` would need reads that see
them, and would still not be atomic across keys. A warning on `ROLLBACK` is easy to miss, so it is an error if anything was
saved. The `COMMIT` of a failed transaction is a rollback too, and gets the same error. This lost data in practice, and [transactions](transactions.md) replaced it.

[Time zones](plain-views-and-zones.md) and [catalog queries](catalog-queries.md) have their own pages.

**COPY.** A statement is checked whole first, so all its rows are held, as columns, within a third of the heap. Repeated
texts share one object. The parser is our own, since PostgreSQL's CSV lets quoting start inside a field, and has a separate
escape and an end marker. It is tested beside PostgreSQL on random data. That found one bug, a negative length in the binary
header that we accepted. It also found two things that PostgreSQL accepts and we still refuse: a quote that is never closed in
the header line, and a stray byte at the end of binary data.

Measured with `\copy` of Tollgate-shaped payments into a table with no views, on 3 node processes with 2 cores and a 2 GB heap
each, on a shared 32-core machine with a load average near 28. One run each:

| rows | time | |
|---|---|---|
| 500,000 | 1.05 s, then 0.68 s for the next 500,000 | |
| 3,000,000 | 5.8 s | |
| 4,000,000 | 3.9 s | refused at line 3,727,360, with nothing saved |

A sample CSV was saved again in 75 other ways. None was misread: spaces after the commas stay in text, as in PostgreSQL, and
the rest loaded or were refused with their line. Empty lines were refused then, and are now skipped.

One thing could still be misread: a header with the right names in another order got only a warning, as fields go by place. It
is now an error.

**Fuzzing and limits.** 2 million damaged statements, 160,000 damaged catalog and session statements, and 40,000 rounds each of
messages, of the three `COPY` formats and of the Java client's frames gave no internal error. Other seeds, on later code,
found two: `_version` as a percentile's fraction, and a negative count in a response to the Java client. Damage keeps an input
small, so it missed the two worst faults, which came from asking what few bytes can make many. A list of 20,000 numbers such as
`1e131071` ran a node out of memory while it was bound, and `repeat` over 20,000 rows ran every node out. Each value was within
its own limit. Now a statement's constants and a one-off query's long texts have a total. A standing query can have none: to fail
the rows that happen to share a batch would not be deterministic. So there, and in a logged update, each value is limited by the
row that it is made from. A plain limit on length would refuse `replace` in a long document, which is harmless. The limit is a call
in the plan, and no setting of the evaluator, because a read may compute a part of a view and must agree with its subscribers.
