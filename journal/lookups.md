# Lookups by key

**Problem.** A `SELECT` by key scanned every shard. The goal is a p99 of 10 ms under load, with `read_mode = 'latest'`.

## Finding the shard

The gateway and the shard both work out which keys a fragment's filter pins. The shard then feeds the unchanged fragment with just
those rows, so a lookup cannot differ from a scan in what matches. The keys travel as hashes, and a failed cell hashes as 0, so asking
for each key with its cells zeroed also finds the rows whose key failed.

A view that is stored as it is used to live by the hash of all its columns. It now lives by its key, at the cost of a second hash for each change.

## Where the time goes

`dunlin bench --probe`, on 3 node processes of one core, with 3,000 queries at 10,000 events/s, for 25 s. The machine was shared, with
a load average of 20 to 40 on 32 cores, so only large differences count. The times inside the shard came from temporary counters over
3,000 lookups.

| guess | what was built | result | kept |
|---|---|---|---|
| A lookup waits for its shard to finish the version that the gateway has | Read a version that every node has finished, as the words report it (`fad1dd1`) | 6 lookups in 3,000 waited before, and none after. The p99 was 35 ms and then 36 ms | no: every read would be an epoch older |
| It waits behind other shards' work on the thread | It passes the queue. Alternate lookups took each way in the same runs | The wait at p90 fell from 2.8 and 3.1 ms to 0.7 and 0.9, and at p99 from 7.0 and 7.2 ms to 1.6 and 3.9 | yes |
| The index is slow | | 0.25 ms at p50 and under 1.1 ms at p99, with the fragment | |

Most of the tail was in none of those. G1 stopped each node about twice a second, for 15 to 33 ms.

| collector | table p50, p99 (ms) | view p50, p99 (ms) | runs |
|---|---|---|---|
| G1 | 1.8 to 3.3, 35 to 50 | 2.3 to 4.0, 34 to 54 | 3 |
| ZGC | 2.0, 8.5 | 2.5, 9.5 | 1 |

## A fault that it brought

With no view there is no route, so a shard finishes an epoch as soon as it has closed it. A read of every shard used to wait for the
others. A lookup returned that version, and then a write landed in it elsewhere. The simulator found this. A gateway now reads only
versions that every shard has closed.
