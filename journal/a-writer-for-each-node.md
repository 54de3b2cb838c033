# A writer for each node

Large clusters were measured with one generator, whose writes had about 190 rows for each shard. At the customer every node takes input, and a write has one or two.
`dunlin bench --writers N` sends like that. [The manual](../docs/reference/benchmark.md#large-clusters) has the method.

## What `8a6c6b5f` does

100 nodes with 100 writers on one virtual machine of 32 AMD EPYC cores, under 3,000 queries of seed 61301. One run each, with right answers.

```sh
taskset -c 0-27 old/dunlin cluster start --dir c --nodes 100 --cores-per-node 1 --memory-per-node 900m
taskset -c 28-31 new/dunlin bench --connect 127.0.0.1:6432 --queries q.sql --writers 100 --cards 1000000 --history 1000000 --seed 61302 OPTIONS
```

| options | revision p50, p99 (ms) | acknowledgment p50 | delay in sending p99 | result |
|---|---|---|---|---|
| `--rate 10000 --ramp 30s --warm-up 10s --for 60s --p99 10s` | 1,232, 2,416 | 1,067 | 1 | Nothing refused, but over the usual limit of 2 s. All 28 cores were busy, as they were at 2,000/s |
| `--rate 187500 --warm-up 0s --for 60s`, next on the same processes | 5,852, 20,144 | 4,272 | 330 | Ended after 10 s, 10 s behind. It had saved 85,000/s, and refused 10% |

Making the views took 63 s and the snapshots 63 s, and then 32 and 33 s on the warm processes.

**A first run measured the generator.** It shared all 32 cores with the nodes, at 50,000/s, and its writes left 910 ms late at p50. Each node has a session of its own, and Linux shares the CPU evenly among sessions,
which probably left the generator a 101st. Hence `taskset`, and the line `delay in sending` in the report.

## The generator alone

`WritersSpeed` sends to a process that acknowledges at once. It has no subscribers.

| writers, rate, batch | cores given, used | delay in sending p50, p99 (ms) | |
|---|---|---|---|
| 100, 187,500/s, 10 ms | 3, 1.9 | 0, 6.5 | waking for each write, under a profiler |
| the same | 3, 1.1 | 0, 1.5 | waking once a millisecond |
| 800, 1,500,000/s, 10 ms | 24, 12.0 | 0.25, 42 | a heap of 16 GB from the start |
| the same | 24, 10.6 | 80, 842 | a heap that had to grow, on an overloaded host |

One process can play the customer's 800 writers, but its own p99 of 42 ms is then a tenth of the goal. Use several generators there.

## Choices

- **Each writer has a real client and a thread.** One thread for all would encode 80,000 writes a second, and stop at the first client whose node is slow.
- **The client got `prefersFirst`.** With one address, a writer would wait for its killed node to return, and a run would time that. With several, it chose at random for each write.
  Moving to a new client in the benchmark would have lost the names of writes in doubt.
- **Waits are counted by position, not by write.** The old count took a step for each write, tick and subscriber, which at 10,000 writes a second comes to some 10^10.
- **Keys choose the writer,** since only one client can keep a key's inputs in order.
