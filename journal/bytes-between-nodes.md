# Bytes between nodes

## The problem

On 800 real nodes, eight to a machine, the cluster fell behind while the median machine was half idle. Each machine's traffic passes through a tunnel of two threads, which were 70 to 80% busy on a sound machine, and queued for hundreds of ms where the host stole time.
One machine had sent 7.9 GB in 2.0 million packets. A fit over two runs of 120 nodes gave each thread 24 µs a packet and 5.6 ns a byte, so bytes and packets cost about the same there.

## Where the bytes go

We recorded every message of 12 real nodes for 12 s: 4 shards with spares, witnesses and relays (`--nodes-per-shard 3 --grid-width 2`), and the full set at 15,000 events/s.
Epochs of 250 ms gave a shard 970 events in each, as among 800 nodes. With relays a message is about one shard's rows on every hop, whatever the number of shards, so the sizes carry over. The nodes shared four cores, and were starved.

| kind | bytes an event | one copy | with LZ4 | with zstd 1 |
|---|---|---|---|---|
| the plan's exchanges | 1,560 | 136 | 1,190 | 1,110 |
| the write route | 460 | 37 | 301 | 293 |
| feeds | 243 | 22 | 157 | 136 |
| checkpoints | 259 | 130 | 235 | 224 |
| the log | 221 | 37 | 175 | 170 |
| padded pings | 118 | | left as they are | left as they are |
| guests and hosts | 38 | | 32 | 30 |
| barriers | 1 | | 1 | 1 |

**The cost is in the copies.** One copy of all that an event sends through the exchanges is 195 bytes, in 15 rows or so. Three hops to three runners make nine copies, and the starved nodes' asks and hedges made about twelve.
We had guessed that headers and column descriptions outweigh the rows. They do not: the largest route has 165 rows in a section, at 9.5 bytes a row.

Pings are padded every second only up to 16 members, and every 10 s in a larger cluster.

## Compression

We replayed the recording through each option. The figures leave out the pings, and were taken on a busy machine.

| option | bytes an event | µs an event to compress | verdict |
|---|---|---|---|
| none | 2,797 | | |
| LZ4 | 2,102 | 2.0 | It codes no entropy, so skewed keys and marks gain less |
| zstd -1 | 2,059 | 3.1 | |
| **zstd 1** | **1,971** | 4.6 | Built |
| zstd 3 | 1,943 | 7.7 | 1% for two thirds more CPU |
| zstd 1, one stream for each link | 1,755 | 16.2 | It compresses each copy anew, and needs megabytes for each of 200 links. Much of its lead is probably rows that were sent twice |

As built, with a new context for each call, it takes 5.3 to 6.5 µs an event to compress and 4.8 to 5.7 to expand. At 1,875 events/s that is 2% of a core for each node. By the fit above, the tunnels save 18 µs an event.
Columns are already packed into bits, so no general compressor reaches a third.

On running nodes, in turns of 6 s at 10,000 events/s, the sockets carried 3,522 bytes an event without it, and 2,506 to 2,664 with it. Those figures include the pings.

**Only clusters with spares compress.** Elsewhere a row makes one hop to one node, and five nodes are limited by their CPU.

**Pings are never compressed.** Their padding is there to find a way that loses full packets, and zstd would shrink it to nothing.

**A receiver expands 4 MiB at most,** and checks the size that a message declares before it allocates. Longer messages go as they are, since each MiB holds the event loop for about 3 ms.

## The floor

With every row on three runners and in seven logs, an event needs about 1,600 bytes: nine copies of 195 and six of 37, compressed, and two of its checkpoint. Relays that fold their rows take a little off that.
If rows went straight to their three runners, it would be about 800. That is the price of the relays, which save far more in packets. **We did not reach the third that we had aimed for.**

To send the upper hops to only two runners of a relay would save two copies in nine. But with 5% of the machines slow, both runners of some relay among 30 would be slow in 7% of the epochs, where all three are in 0.4%.

## What did not land

**A spare's wait that grows with the hop** (`806af4fc`). Each large message of the upper hops was sent over six times, and we blamed the owner's word to its spares, which follows all its other messages.
That was mostly our setup: twelve nodes hedge after 4 ms and ask after 35, and were starved. We then gave them the 12 and 180 ms of a large cluster, and 300 views, and changed the rule every 6 s.

| a spare waits 12 ms, and | bytes an event |
|---|---|
| no more | 1,157, 1,170, 1,119 |
| 1 ms for each 128 KiB of rows | 1,226, 1,108 |
| 1 ms for each 32 KiB | 1,129, 1,087 |
| 1 ms for each 8 KiB | 1,057, 1,065 |
| it hardly ever sends or asks | 1,050 |

So hedges add a tenth here, and a longer wait delays the cover for an owner that stalls. Among 800 nodes a relay sends four times as much, through a tunnel. If the spares' packers are busy there, try this again.

**Fewer TCP acknowledgments.** A link's connection carries data one way, so nearly every frame is answered by a bare acknowledgment. Each node sent these packets in a second, on loopback:

| | data | their acknowledgments | confirmations | their acknowledgments |
|---|---|---|---|---|
| today | 236 | 187 | 35 | 25 |
| `TCP_QUICKACK` off after each read | 233 | 151 | 35 | 24 |

That is 8% of the packets, or about 4% of a tunnel's time. A delayed acknowledgment can also cost 40 ms when a window is small, and we could not time that on real machines.

**Not tried.**

- Spares could save their own checkpoints, in place of fetching the owner's. That would save a seventh of the bytes, and triple the work of encoding them.
- Columns packed in whole bytes, with one plane for each byte, should suit zstd better than packed bits do.
- Links could confirm after 512 KiB in place of 128. Each could then hold four times as much beyond the links' budget.
