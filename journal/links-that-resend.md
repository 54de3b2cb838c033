# Links that outlive their connections

A connection between two nodes that broke used to count as lost messages, and lost messages took a new roster. So a reset by a
firewall, which TCP's user could repair in a millisecond, restarted work on every node.

## What a link is now

A link is a sequence of messages with a random id. The sender keeps each message until the receiver has confirmed it. The receiver
remembers its count by that id, and gives it in its welcome to each new connection. `SendWindow` holds the sender's rules, and the
simulator's network uses the same class.

| option | why not, or why |
|---|---|
| No state at the receiver: send again all that is unconfirmed | The engine tolerates repeats, so it is safe. But a way that breaks more often than the receiver confirms would never make progress |
| A count for each link at the receiver | Chosen. It costs one map |
| Report a loss when the receiver turns out to be a new process | Not needed. What the old process had is gone with it, which the membership sees by itself, and the engine already fences messages that were meant for an earlier process |

These were argued, and only the chosen one was built.

## Two reports in place of one

The old report did two jobs: it asked for a roster, and it was how a `kill -9` got noticed long before pings would time out. Dropping it would
have made failovers slower. So a broken connection is dialled again at once, even with nothing to send. If that call fails, the membership is told
that the peer is *down*, and only probes it. A link is *broken* only when it drops messages: after 16 failed calls, after 6 s of silence, or when too
much waits. A welcome does not count as progress, or a way that passes greetings and nothing else would never be given up.

## Bounds

Counting sent messages against the old bound looked simplest. But a message larger than the bound, once written and not yet confirmed, would then make the next
large one break the link, and the replay would repeat that for ever. So sent messages have a bound of their own, at which a link stops writing. Each link may
always have 256 KiB in flight, and a receiver confirms after 128 KiB, so no link can wait for a confirmation that is not due.

## Checks

`LinksTest` sends 2,000 messages through a proxy that cuts each connection at a random byte, and expects each once and in order. In the simulator,
`FaultCasesTest` breaks 100 connections in 10 s under load, and expects no roster. On three node processes of a busy machine, with 30 queries at 5,000 events/s,
`dunlin bench --scenario faults --faults link` gave a p99 of 195 ms in the worst of three breaks, with nothing refused and right answers.
