# A node's collector and threads

## The collector

Every epoch waits for every node, so the cluster feels the pauses of all its nodes. That argues for ZGC, whose pauses
are far shorter. But ZGC has no compressed references, and collects on the cores that the workers need.

Both ran the core set on 5 nodes with 2 cores and 4 GB each, 2 million cards and 2 million payments of history, for 20 s. The two
clusters of a pair ran at the same time, once, on a 32-core machine that other work kept at a load of 30 to 45. So these
show a direction, and small differences mean nothing. Pauses are safepoints, summed over the nodes, loading included.

| events/s | collector | p99 freshness | longest pause | all pauses | events per CPU-second | heap in use |
|---|---|---|---|---|---|---|
| 100,000 | G1, 25 ms target | 51 ms | 45 ms | 3.8 s | 34,500 | 4.2 GB |
| 100,000 | ZGC | 78 ms | 14 ms | 0.1 s | 30,500 | 7.3 GB |
| 250,000 | G1, 25 ms target | 236 ms | 141 ms | 11.1 s | 65,800 | 5.2 GB |
| 250,000 | ZGC | 1,758 ms | 32 ms | 0.3 s | 65,200 | 9.3 GB |

ZGC paused a thirtieth as long and still had the worse p99. The likely cause is that its concurrent work starves or stalls
the workers on so few cores, but that was not confirmed. We chose G1 with a 25 ms target. With dozens of loaded nodes, G1's
pauses add up and the answer may change: `--java-option=-XX:+UseZGC` tries it. The options are in `node-jvm.options`,
and [the slowest requests](slowest-requests.md) has later runs, with Shenandoah too.

With a 32 MB initial heap, each of 64 idle nodes held 105 MB and 24 threads, and used about 2% of a core.

## Threads

These choices were argued, not measured against others.

- **Clients never touch the hub.** A second event loop accepts every connection and reads its first 8 bytes. Peers are few and
  long-lived, so it is they that move, to the hub. A caller sends nothing until it is welcomed, so no byte is in flight in the move.
  Plain blocking sockets for clients would be simpler still, but the JDK cannot hand an accepted socket to Netty's epoll
  transport without opening its internals.
- **The hub turns to its sockets after 1 ms of tasks.** Netty's default is a second, in which tasks that queue more tasks would
  hold back every read and every flush.
- **Messages wait on the heap**, and go to the socket in frames of at most 256 kB. Given a message of hundreds of MB, Netty would copy all
  of it to native memory. The bound on what waits for a peer, an eighth of the heap for each lane, leaves out the first
  message: otherwise one large message would break the link, be sent again in the replay, and break it for ever.
