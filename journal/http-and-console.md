# HTTP, metrics and the console

Only the JSON reader and the password check were measured both ways. The other choices rest on reasoning, and say so.

## A blocking session behind Netty's codec

A session blocks on a virtual thread, and its connection already has the lobby, back-pressure and TLS. An HTTP pipeline on the port's loop would have needed all three again, and a hand-over
for each request. So Netty's codec runs in an `EmbeddedChannel` on the session's own thread. `Session` speaks to an interface, `Replies`, which PostgreSQL's `Backend`, a JSON answer and
an event stream implement.

## One event for each version

The first idea was an event for each row, with an id on `progress` rows. But an `EventSource` delivers the rows after the last id, and gets them again when it resumes. An id for each row
fails too, since two nodes need not give a version's rows in one order. Buffering a version would hold a snapshot twice. An event may have any number of `data:` lines, and a client drops one that
has not ended, so a version streams as one event and the protocol itself undoes a torn one.

## Bad rows, and keys

`207` for a partly saved body would pass `curl -f` and `raise_for_status()`, and lose rows in silence. So it is `422`.

Shards know a repeat by its name and its rows' places. Leaving out a bad row shifts the places, so a corrected body under the same key would have been answered as saved, and lost. The refused
lines are therefore part of the name. For the same reason, a node does not judge the age of a named write's rows: its verdict could differ between tries.

| for a key such as a UUID | why not |
|---|---|
| forget it after a while, as payment APIs do | the outcomes of 40,000 writes can pass in a minute, and a late retry would then count twice |
| use a time in it as its sequence | that raises the floor for every other producer |
| refuse it | most clients send one |

It is a producer with sequence 0. That is never wrong, but after about 500,000 such keys new ones are refused unless they are dated.

## Passwords

With curl on one machine, a request that is refused for a wrong password took 2 to 4 ms longer than one with no password. A whole request with a remembered password takes 0.4 ms. Caching the
`Principal` would have been simpler, and wrong: a session that changes its own password updates its principal, so the old password would have gone on working. The cache holds a keyed hash of
verifier and password instead.

## Reading JSON

CPU for each row of six columns, on one thread of a busy machine, as the best of 15 passes in each of 3 to 6 runs:

| reader | ns |
|---|---|
| `COPY`, CSV | 190 to 247 |
| HTTP, CSV | 210 to 262 |
| JSON, a mapper's parser for each line and a `String` for each value | 676 to 948 |
| a plain parser, and ASCII copied from its buffer | 524 to 671 |
| the same with a private buffer pool | 578 to 654 |
| the reader that Kafka sources use: a plain parser of bytes, and a `String` for each value (kept) | 604 to 707 |

The guess was that Jackson's shared pool cost much. It did not. Copying ASCII was 5 to 8% faster than the sources' reader in three paired runs, which does not pay for a second reader, so neither
variant is in the history. The profile is flat: tokens take a third, and making a parser 7%. So JSON Lines still has half the rate of CSV. One parser for the whole body would save that 7%, but cannot go on after a malformed line.

## The cluster's load

The browser cannot ask 800 nodes, as each is another origin, and a node that did so would need 800 connections. Load in every epoch's word would cost all the time, for a page that is seldom open.
So each node posts a note every 2 s, and a broadcast collects them only while someone looks. The engine treats a note as plain numbers, and so still reads no clock.

Per-view series in Prometheus would be 3,000 times the nodes. Costs are in the console only, from 32 shards. They count rows and not time, since operators read no clock. Filters that run between
operators are not counted, so a view with a costly expression looks cheaper than it is.

## No framework

The console is about a dozen modules that the browser loads as they are, so the Maven build needs no Node.js. One function makes all elements, strings only become text nodes, and the page's policy requires
Trusted Types, so that an assignment to `innerHTML` would throw.
