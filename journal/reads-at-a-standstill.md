# Reads while no epoch can close

## The problem

With one node of three down, no shard has three replicas. Nothing ran under such a roster, so every read waited 10 s and failed, although the
two others had all the data. The dead node's shards had new owners, but no state.

## Options

| way | |
|---|---|
| answer only if no owner has changed | Never true in the common case, since the node that is down owned shards. Only argued |
| answer at the last safe cut | Needs no log. But the other shards may have forgotten that version, and a session that has seen a later one could not read. Only argued |
| replay as far as all shards have closed | Built. It is the usual recovery with an earlier end, and the heirs are warm when the third node returns |

It runs if each shard's owner is a complete replica. That copy has every committed record, and perhaps a tail that is not, and with a replica
missing nobody can tell where the tail begins. But a shard closes an epoch only after all have committed the close before it. So if any copy
shows the close of e + 1, every copy is sound through e. The owners agree on that epoch in the roll call that begins each roster, and log nothing.

Writes that were acknowledged in the open epoch are not in that version, so the answer is always called stale. A session that made such a write gets `57P03`,
since its version may not go down. A node that knows it cannot reach all shards fails after the same 2 s. A write that first reads its rows tries five times,
so it still waits through a short outage.
