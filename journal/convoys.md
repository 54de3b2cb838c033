# Convoys

## The problem

On 800 real nodes, four to a machine of four cores, a node sent 1,500 packets a second, of 1.2 kB on average. Half were bare acknowledgments. The machine's tunnel took 0.7 cores, and its nodes' event loops 0.5.
Turns with more packets and fewer bytes were no cheaper, so we counted each node's frames by the kind of their first message. This is one turn of 45 s at 1.5 million events/s, with epochs of 271 ms:

| for each node and second | messages | frames | bytes an event |
|---|---|---|---|
| rounds that took the grid as well as the relays | 262 | 253 | 598 |
| up to a relay | 102 | 53 | 192 |
| between relays | 285 | 195 | 311 |
| down from a relay | 77 | 55 | 204 |
| the log | 50 | 45 | 141 |
| guests and hosts | 32 | 25 | 22 |
| asks and calls | 23 | 23 | 0 |
| pings | 16 | 16 | 9 |
| checkpoints, spares' progress and the rest | 30 | 19 | 153 |

The plan has 19 routes in five depths, and [the shards send a depth together](fewer-frames-and-wake-ups.md). So we had expected five frames on a link in an epoch. **Between relays there were 16.**
A large route is packed on another thread while a small one leaves at once, and it arrives in several reads. So two routes that left together arrive some milliseconds apart, the workers pause between them, and the next depth begins apart. One shard that splits a depth splits it for everybody.

## The options

| option | verdict |
|---|---|
| Every link holds its frame for a few milliseconds | Argued. Routes of one depth were up to 31 ms apart by the second depth, and the log would wait too |
| Pack everything on the event loop | Argued. A relay's loop would stand still for tens of milliseconds, and long frames would still be read in parts |
| The plan names each depth, and a depth is one round | Argued. One view's storm would then hold up all others for as long as it lasts |
| **A round waits at each stop for the others that are under way, for as long as a spare waits** | Built. It needs no plan: rounds that arrive together leave the shards together again |
| Fewer acknowledgments by TCP | [Tried before](bytes-between-nodes.md#what-did-not-land). Most frames on a link are too far apart to share one |

A round that is stuck costs each other round three such waits at most, which is 36 ms among 800 nodes.

## What it gains

Nine real nodes with TLS and the full set, at 6,000 events/s on four busy cores, with a large cluster's waits. The settings took turns of 10 s, and answers were right. The first turn was still catching up, and is left out.

| | messages in a frame, between relays | down from a relay | result p50, ms |
|---|---|---|---|
| no convoys | 3.2, 3.5 | 3.4, 3.8 | 384, 319 |
| a wait of 12 ms | 4.2, 3.8, 4.1 | 4.6, 4.2, 4.6 | 349, 406, 335 |
| 25 ms | 4.1, 4.0 | 4.6, 4.6 | 387, 434 |

Three shards drift apart far less than 266, whose frames between relays held 1.5 messages. So this shows only that the rule keeps a depth together, and may cost some 15 ms.

The next 800 real nodes (`44aa9b0cb`) sent 31% fewer packets, though their epochs were 194 ms apart and not 271. That run also kept the writes on the relays and dropped hops that a mate had sent, and its frames were not counted. **So the convoys' own gain there is not known.**
