# Measuring the state tree on separate machines

These runs came between the redesign and [the current figures](../docs/performance.md), whose machines and method they share. All have the 3,000 queries. Each is one run, and its answers
were checked and right unless it says that it was stopped. [Who merges](who-merges.md) has the runs on that question.

## The machines misled us twice

The first runs fell behind at 200,000 events/s, where the earlier release had once held 300,000, and we called the new code slower. Then that release failed too, saving 153,000 a second.
Touching 300 MB of new memory took a process 1.1 to 1.6 CPU-seconds, against 0.2 for memory that the host had backed lately. With `-XX:+AlwaysPreTouch` the release held 200,000, so every later run has that option.
A fixed loop also took from 0.20 to 0.63 s on different machines under load. So the earlier release must be run on the same machines and day before anything is compared with it.

The second time, cuts every 500 ms seemed to halve a failover. Set E was simply faster than set B, which swapping them showed. At 120,000 events/s, in seconds until acknowledged and until fresh:

| commit | set | `--checkpoint-millis` | first fault | second fault, 70 s later |
|---|---|---|---|---|
| `5923ff56` | E | 500 | kill: 0.5, 6.1 | pause: 9.2, 14.6 |
| | B | 2000 | kill: 1.7, 12.2 | pause: 17.2, 21.9 |
| `2933523a` | B | 500 | pause: 1.6, 6.7 | kill: 0.7, 9.4 |
| | E | 2000 | pause: 1.7, 5.7 | kill: 0.6, 8.9 |
| `aec53e6d` | E | 500 | kill: 0.7, 5.6 | pause: 1.7, 11.7 |
| | B | 2000 | kill: 0.7, 10.4 | pause: 4.0, 17.4 |

The middle pair also has another order of faults, so a gain from shorter cuts is neither shown nor ruled out. At 200,000 events/s on set G, 500 ms cost 53 µs an event with a p99 of 547 ms, which is within the spread of the default.

## What the runs found

| commit | run | result | what followed |
|---|---|---|---|
| `78991474` | 400,000/s, no pre-touch | 208,000/s saved, with 11 to 13 of 20 cores busy | |
| | 200,000/s, a million cards, no pre-touch | sustained on set E with p99 817 ms. On set B it fell behind at once, and was stopped | |
| | 200,000/s with a retention, stopped | One node was marked as slow and cleared every 50 s or so. Each move left an heir with cold caches, and results fell 45 s behind | The rule needs a larger and settled excess, and backs off |
| | bespoke, 100,000/s and 60,000/s | 85,000/s saved. Then p99 1,129 ms with 0.4% refused | |
| `8c2fd7a7`, with that rule off | 120,000/s, faults 40 s apart | A process that had just restarted inherited all four lost shards. Acknowledgments waited up to 18 s | Heirs share what is inherited, and admission lets a backlog in |
| | a cold start at 100,000/s | ready in 8 s and fresh in 36, with a third of the CPU in reads of single keys | Caches fill by a scan |
| | 300,000/s, stopped | It kept within about a second for most of 150 s, with some refusals, and then fell 23 s behind | |
| `8c2fd7a7` | 150,000/s with a retention, stopped | 30 s behind once expiry began, with 2.2 of 4 cores busy | Epochs for expiry close at once |
| `2933523a` | 300,000/s | ended in the warm-up, with 251,000/s saved | |
| `5923ff56` | all subscribed, 100,000/s | sustained, with p99 787 ms and 109 µs an event | |

At 300,000 events/s, workers had 60% of the CPU time, merging and copying files 15%, the hub 7%, and the collector 8%. The check for a new key was 12%.

## Not explained

- An overloaded cluster leaves a third of its cores idle or to the tunnels. Every epoch waits for the slowest worker, and that may be all.
- With 90 million payments, no version finished for over 15 s after a pause, while nodes used 1.1 to 2.4 cores. A rolling restart with half as many was 16 s late. How far the safe cut lay behind was not recorded, and is the first thing to look at.
- Bytes on links grow with the data, from about 730 an event at 10 million payments to over 1,100 at 30 million, since merged files are copied.
