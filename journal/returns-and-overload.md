# Returns, overload and late corrections in the sixth hour

## The problem

A returned node could wait a minute for its shards, clusters had twice never caught up, and a late correction waited for the disk many times in turn. None of the goals for these had been measured at full size.

Every figure is a single run with a new seed. Answers were checked and right, unless a run is called stopped. *Large* runs had a virtual machine of 32 cores and 3,000 views. *Small* ones had nodes of one core, which shared four cores of a very busy machine with the generator.

## Kills and returns

```sh
./dunlin bench --scenario hour-six --queries queries.sql --rate 150000 --nodes 5 --cores-per-node 4 --memory-per-node 4g --faults kill
```

| large, 27 million payments | before (`28c17b03`), five kills | after (`66712336`), three kills |
|---|---|---|
| the machine's wait for its host's CPUs | 2,463 s | 8 s |
| latest result once full | 1,988 ms | 1,019 ms |
| refused once full | none | none |
| worst p99 after a return | 810 ms | 263 ms, against 125 with no fault |
| from a node's start to its four shards | 21, 18, 21, 21, 21 s | 14, 11, 10 s |

The first run had a busy host, and the second has much other work in it, so the table does not show what these changes gain by themselves:

- **A move for balance gives way only for 5 s after a failure.** It gave way for 30 s after every change of owner, while owners were late. In a small, overloaded run that was stopped, a returned node had its files after 7 s, its first shard after 34 and its second after 50.
- **A node first copies the shards that it is to own,** for 30 s. In the second run it twice had all four while it still copied others.
- **It catches up on its idle cores** but one, where it took one shard at a time.

The return still shows in the p99. A migration replica also opens only at a completed checkpoint after its stream began. In a simulated overload that wait was 20 s or more, and the first change gained nothing there.
Standbys had about 78 MB at the first kill, but mostly 14 to 39 at the later ones, 45 s apart. Catch-ups took no longer for it in the second run: 0.5 to 0.6 s.

## Overload

With enough memory there was nothing to fix. A small cluster at 25,000 events/s took a backlog of 15 s at 84,000/s, and was level in under 10 s.

**I guessed that the cliff of small heaps was in the caches. It mostly was not.** With caches of 60 MB under 3,000 views, lookups, fills and evictions were a fifth to a third of the CPU. With heaps of 450 MB the collector was a quarter or more.
But one small run fell from 20,000 to 7,800 events/s, and later took 60,000 with the same caches. That low rate is about the floor of admission, 2,000 rows a node, over the time that results took. The bound itself was not logged.

| what kept an overload going | cure | what it gains by itself |
|---|---|---|
| Admission lowered its bound until results took 600 ms. Where an epoch's fixed cost is high they never do, so it fell to its floor | `OverloadGrace` lets results come up to 1.8 s later, while the node takes under 1.25 times its former rate | In `WriteAdmissionTest`'s model, from 2,000 rows/s to over the former 8,000 |
| A full collection cut the caches to two fifths for ten minutes | They return in 12 s once the heap is roomy | Not measured, and it has no test |
| Eviction went by rows for each byte. An operator with few rows was emptied, stayed so, and read a block for nearly every row | It adds what the operator's lookups have lately cost | On one shard 303,000 blocks in 50 s, against 356,000. Its run took 14% more CPU, which is within that machine's noise |

A search for past windows that frees little is now repeated less often. Eviction had taken 3 to 4% of the CPU.

Two other cures for admission were argued and not built. A limit from the least recent wait drifts upwards in a lasting overload. A probe that raises the limit and keeps any gain would double the p99 of every overload.
The chosen one costs later results, but only in an overload that is slower than what came before. It does nothing for a cluster that is overloaded from its start.

| large, heaps of 900 MB, 3 million cards, 130,000/s for 70 s | p50 | p99 | refused | events a CPU-second | full collections on a node |
|---|---|---|---|---|---|
| without these (`9b3929a0`) | 96 ms | 1,421 ms | 2.2% | 7,269 | 10 |
| with these and the next section's (`3fec17ea`) | 109 ms | 982 ms | 0.8% | 7,285 | 12 |

[Earlier commits](standbys-and-eviction.md) fell 6 to 18 s behind there. So other work had already taken the cliff away, and the rate is still not sustained. The first run's host was busier. The cliff probably returns as windows fill.
A minute with half of the caches was not run, and nor were the runs of 10 million cards that never caught up.

## Late corrections

A lookup now skips the runs whose times none of its keys has, and announces all filters that it lacks before it reads one. Neither was timed by itself.

Memory could not be limited, so two models stood in, on small runs with 1,000 views, 3 million payments and 25,000 events/s.

| model | result |
|---|---|
| All checkpoint files leave the page cache twice a second | A backlog of 30 s drained at 92,000/s, as it did without that. An event took 30% more CPU, and workers spent 60% of their time in reads. The host probably cached the disk |
| Two thirds of old pages cost 600 µs | The rate held, with nothing refused. Workers waited for a third of their time: 31% of that for the table, 31% for groups, 19% for prefilters and 12% for joins |

Filters of one-block runs were 12% of those waits, so they are still not stored.

**Fetching a stage's missing groups together showed no gain,** and is on `try/stage-prefetch` (`dec02be5`). It was switched on and off within a run. The p50 of the last periods, in ms:

| model | on | off |
|---|---|---|
| files dropped | 129, 114, 109, 120 | 127, 129, 104, 122 |
| 600 µs | 224, 114, 93, 75 | 82, 88, 108, 264 |

The noise is larger than any effect. Try it again on a quiet machine with a slow disk.

## Full tables

| | run | result |
|---|---|---|
| a query change every 5 s | large, `hour-six` with 13.5 million payments | p99 of 161 ms, against 125 before. A create was live after 1.0 s and a replace after 1.2, or 1.7 at worst. Corrections of all ages had a p50 of 43 ms |
| storms | small, 600 views, 10,000 cards of 540 payments on average, 10,000/s | A fleet card's change took 62 ms, or 118 at worst, and the great storm 192 |
| windows that outlast a retention of 60 s | small, 1,000 views, 12,000/s, side by side with `8a6c6b5f`, epochs of 200 ms | 9,833 events a CPU-second against 8,564, and a p99 of 362 ms against 431 |

Joins still read their expiring rows for alerts that show no time. With a query change every 5 s too, an event took 1.11 times the CPU of the second minute, so that was left.

# One node's recent changes stopped every write

A record of clients under faults found writes held for 0.8 and 1.1 s, each time that a returned node got its first shard. It had caught up on four migration replicas at once.
Those counted towards its limit on recent changes, an eighth of the heap, so its first barrier told every gateway to wait. Survivors of a failover met the same limit, for up to 1.9 s. No log line showed either.

- **Copies no longer count.** No write needs one. A node opens no more of them while they hold half of the limit, and a move that can wait does so until all has fitted for 3 s.
- **A node that owns more than its even share gets that much more,** up to half as much again. The joint limit on the heap still holds.
- The node that holds writes back says so in its log.

**A wrong guess** was that making moves wait would be enough. A copy is ready after a second, before it has gathered a checkpoint's worth of changes, so it always seemed to fit.
In `CopiesMemoryTest` a drain then held writes for 2.2 s in all. Both of its cases now hold none.

# A failover among five nodes

The goal was a latest result within 1 s after a kill and 1.5 s after a pause, at 400,000 events/s. **Both are missed.** These runs had 3,000 views and right answers, on a quiet virtual machine of 32 cores.

```sh
bench/stalls/stalls.py ./dunlin --nodes 5 --cores 6 --grid-width 32 --epoch-millis 0 --views 3000 --rate 400000 --cards 2000000 \
  --warm-up 10 --ramp 20 --seconds 18 --heap 12g --generator-heap 12g --seed 7101 --phases hang-owner,kill-owner,return --by-second
```

| seconds from the fault, one run each | pause | kill, 22 s later | the same with `--checkpoint-millis 600`: pause | kill |
|---|---|---|---|---|
| the roster | 0.97 | 0.23 | 1.05 | 0.22 |
| state open | 1.2 | 0.4 | 1.2 | 0.4 |
| epochs to replay | 91 | 108 | 88 | 97 |
| replayed | 1.9 | 2.9 | 1.8 | 2.6 |
| the latest result of a bystander | 2.3 | 3.0 | 1.9 | 2.5 |
| the latest of all | 3.8 | 3.6 | 2.7 | 3.1 |

The killed node's return showed as 0.5 and 0.6 s, against 0.1 to 0.3 in other seconds.

| way | outcome |
|---|---|
| Closer checkpoints | The replay was hardly shorter. A checkpoint probably takes over a second to complete, and the next waits for that |
| Quicker detection | Argued. A failover costs over a second after its roster, so voting a node out after less than 0.9 s makes every shorter pause dearer |
| Warm the standbys sooner | Built. The kill met cold standbys on the node that had just returned, and their replay took 2.2 to 2.5 s where a warm one took 0.7. They began one for each checkpoint, and now double |
| [Running copies](spares.md#small-clusters-tried-and-not-adopted) | Not tried again. Only they remove the replay, but these nodes already use 3.5 of their 6 cores, and every other result came 30% later with them |

What is left after the replay is the backlog. The writes of the whole outage enter the first few epochs, so the oldest wait for the work of all. Admitting them in smaller epochs is the next thing to try.

## Six faults with 10 million cards

One run of `91018aed` repeated [those that once fell behind for good](failovers-of-format-6.md#one-node-fails). It had the options above, 10 million cards and seed 7103. Three pauses and three kills took turns, at least 22 s apart.
The host was busy, and kept the machine waiting for 840 CPU-seconds. Answers were right, and nothing was refused.

| | pause | kill | pause | kill | pause | kill |
|---|---|---|---|---|---|---|
| latest result, s | 5.3 | 2.5 | 9.4 | 5.0 | 12.8 | 13.6 |
| under 1 s again after, s | 7 | 2 | 11 | 5 | about 20 | the load ended first |

So it caught up five times, but **each fault cost more than the last of its kind.** We did not look at whether the state's growth, cold standbys or the host was the cause. Warming standbys sooner has no gain that was measured by itself.
