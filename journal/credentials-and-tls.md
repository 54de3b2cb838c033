# Credentials, and the engine for TLS

## The problem

Runs on 800 nodes need a port that is safe beyond loopback. Hosts are not known when the credentials are made, and nodes join later.
Each node has some 60 links with small frames, and should idle in 200 MB.

## Who holds which key

| option | for | against |
|---|---|---|
| One certificate for all nodes | least code | It cannot name hosts that come later, so `verify-full` fails |
| A certificate for each node, from a key kept elsewhere | one node could be revoked | A step for each of 800 nodes. A peer can already write any shard's log, so a stolen node's key gives everything anyway |
| **Each node holds the authority's key, and signs for itself at each start** | the same three files everywhere, and right host names | Any node can sign for any host, and only all nodes together can be revoked |

These were weighed, not built. `admin` is in the files and not in the log, because status and `remove-node` are needed just when the log cannot be read.

Peers announce TLS with 8 plain bytes of their own. Asking every caller for an optional certificate would have saved those, but psql would
offer one that it has for another server, and a client would be one missed check away from being a peer. As it is, the two have separate TLS contexts.

## What TLS costs

Both engines are in the code: Netty takes BoringSSL if it loads, and `-Dio.netty.handler.ssl.noOpenSsl=true` forces the JDK's. The figures are from 32b7040.

`LinkCost`, in `node`'s tests, runs both ends of 60 links in one process. Each range is over three 2-core AMD EPYC VMs, in process CPU time for both ends together.

| | plain | BoringSSL | JDK |
|---|---|---|---|
| a new link, the first 60 | 2.0 to 2.7 ms | 6.2 to 8.3 ms | 14.7 to 23.2 ms |
| a new link, the fifth 60 | 0.5 to 0.7 ms | 2.0 to 3.0 ms | 6.3 to 8.2 ms |
| a frame of 200 bytes, the first 180,000 | 12.8 to 16.6 µs | 16.1 to 20.7 µs | 24.6 to 35.5 µs |
| the same, in two later passes | 9.8 to 10.9 µs | 12.4 to 17.1 µs | 12.5 to 14.5 µs |
| a frame of 64 KiB, in those passes | 24 to 30 µs | 42 to 70 µs | 58 to 70 µs |
| resident with 300 links | 82 to 84 MB | 142 to 147 MB | 160 to 170 MB |

For events, 3 nodes of 2 cores and the generator shared one 8-core VM, with seeds 11, 12 and 13, and right answers each time:
`dunlin bench --nodes 3 --cores-per-node 2 --memory-per-node 6g --rate 100000 --for 30s --warm-up 20s --cards 1000000 --history 500000 [--credentials C]`.

| | plain | BoringSSL | JDK |
|---|---|---|---|
| events per CPU-second | 52,600, 53,400, 49,600 | 61,300, 58,700, 54,200 | 57,400, 49,500, 46,700 |
| p99 from a revision to its result, ms | 84, 104, 98 | 122, 86, 125 | 176, 136, 125 |
| an idle node of 3, with a heap of 256 MB | 138 to 153 MB | 160 to 167 MB | 173 to 179 MB |

BoringSSL beat plain links in CPU on all three seeds. We do not know why, and take it only to mean that TLS's cost for an event is below
what such short runs can show. Its p99 was worse than plain in two runs of three.

## The choice

BoringSSL. We expected it to win on small frames, but once compiled the JDK is level there. It wins where 800 nodes will hurt: a
handshake costs about a third, a process that has just started is not slow, and a node is about 13 MB smaller. At 2 to 3 ms for a link, any step that
dials all members costs each node seconds of CPU.

The Java client keeps the JDK's TLS, so that it needs no native library.

## What failed

- We blamed the memory at start on checking Bouncy Castle's signed jars. Unsigned copies saved 9 MB at start, and nothing that showed after 300 links. We kept the library as it is.
- The SCRAM library has no server, so the exchange is ours and only its functions are the library's.
- To keep a connection small before login, its `BufferedOutputStream` began at 512 bytes and was given a larger array later. That class
  goes by its first size, so frames of 512 bytes or more stayed unbuffered. The figures above have this fault in all three columns.
