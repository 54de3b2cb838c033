# The last comparisons of format 7

Where does the code stand against its goals, the release `8a6c6b5f` and [the baseline](baseline.md)? This entry has each run behind [the manual's figures](../docs/performance.md) that no other entry has.

The large machine, the method and the terms are those of the [first comparison](first-redesigns-against-the-release.md). Seeds were new, and waits are in ms.

## The sixth hour and steady load

`15ac686f` and the release ran in turns, with queries of seed 38501. A few fixes and [smaller remembered outcomes](remembered-outcomes.md) came after that commit, and were not timed here.
The host was quiet, with at most 8 s of wait. All answers were right, and nothing was refused.

```sh
./dunlin bench --node-jars JARS --queries q.sql --seed SEED --nodes 5 --cores-per-node 6 \
  --scenario hour-six --rate 150000 --retention 60s --for 60s
# and: --probe --rate 420000 --history 2000000 --ramp 12s --warm-up 15s --for 30s
```

| seed | commit | sixth hour: p50, p99 | CPU µs: second minute, full | disk, B | steady: p50, p99 | `INSERT` p99 | lookup p99: table, view | events a CPU-second |
|---|---|---|---|---|---|---|---|---|
| 38511 | `8a6c6b5f` | 111, 378 | 73.3, 95.9 | 1,332 | 123, 291 | 87 | 41, 144 | 28,684 |
| | `15ac686f` | 45, 111 | 70.2, 72.0 | 498 | 52, 134 | 43 | 29, 30 | 25,840 |
| 38512 | `8a6c6b5f` | 103, 210 | 53.6, 85.1 | 1,556 | 123, 237 | 61 | 33, 59 | 28,311 |
| | `15ac686f` | 45, 113 | 66.8, 73.5 | 492 | 50, 135 | 46 | 30, 27 | 26,316 |
| 38513 | `8a6c6b5f` | 102, 207 | 52.8, 85.8 | 1,407 | 121, 232 | 66 | 34, 62 | 29,272 |
| | `15ac686f` | 46, 109 | 64.8, 73.6 | 500 | 51, 218 | 47 | 32, 27 | 26,194 |

The release's first sixth hour was not sustained: its second minute had a p99 of 2,096. The other eleven runs were.
Results come over twice as soon at p50. **Under steady load the new code handles 9% fewer events for each CPU-second,** and under a retention 17% more. The cause of its p99 of 218 is not known.

One run of `6b9556d7` with `--rate 1000000 --history 2000000 --ramp 20s --warm-up 12s --for 25s` was sustained with right answers: p50 236, p99 474, and 42,992 events a CPU-second.

## The baseline

Each commit ran its own `dunlin bench`, in turns, with queries of seed 38601. All answers were right.

```sh
./dunlin bench --queries q.sql --seed SEED --rate 180000 --nodes 5 --cores-per-node 6 --cards 500000 --history 500000 --warm-up 20s --for 15s
```

| seed | `2d14ecd`: p50, p99 | events a CPU-second | `dacd44b6`: p50, p99 | events a CPU-second |
|---|---|---|---|---|
| 38611 | ended in the warm-up, 10 s behind | | 47, 227 | 13,717 |
| 38612 | 134, 282 | 13,048 | 44, 83 | 16,567 |
| 38613 | 135, 261 | 13,500 | 43, 84 | 19,605 |

These runs are short and small, and the new code's figures for CPU differ by 43%. Its first had the most wait for the host, 13 s.

## Every other scenario

Single runs of `15ac686f` with seed 38402, on nodes of one core that shared four cores of a busy machine. **All answers were right,** with 9,000 to 202,000 rows compared. The machine's load varied, so the waits do not compare.

| scenario | nodes, views | events/s | p50, p99 | remark |
|---|---|---|---|---|
| `steady` | 3, 3,000 | 10,000 | 38, 125 | Untouched views' p99 was 124 |
| `hot-root` | 3, 3,000 | 10,000 | 115, 255 | |
| `drift` | 3, 3,000 | 10,000 | 121, 303 | |
| `storm` | 3, 3,000 | 10,000 | 183, 746 | Untouched views' p99 was 674. The great storm took 2,414 |
| `churn`, with two kills | 5, 3,000 | 5,000 | 239, 2,084 | **Not sustained,** for that p99. The slowest replace took 34 s |
| `churn` of unlike views, five changes a second | 3, 3,000 | 5,000 | 444, 1,523 | 143 of 206 changes were skipped. Creates took 3.6 s at p50, and up to 30 |
| `make_rules.py` | 3, 100 | 5,000 | 33, 96 | |
| `kill,pause,cut,link,slow,disk` | 5, 300 | 5,000 | 115, 1,322 | Fresh within 2.5 s, but 4.7 s and 200 refusals for the slow disk |
| `join,rolling,outage` | 5, 300 | 5,000 | 176, 30,528 | Only the outage of 30 s refused inputs. Fresh 3.1 s after it |
| `grow`, on eight cores | 3 to 12, 300 | 5,000 | | A p99 of 2,682 while growing, and 922 while shrinking |

A first `grow`, at `4aaf78eb` on four cores with heaps of 350 MB, **failed**: "the cluster did not mend: node 0 is not ready". Its answers were not checked, and its logs are gone.
Twelve nodes probably lacked CPU or heap. The run above had twice as much of both, so it does not explain that failure.

## All views subscribed, the bespoke set, and storms

These ran at `4aaf78eb`, in turns with the release. The new code spends spare CPU on shorter epochs, so both had epochs of 100 ms. Neither was at its highest rate.

```sh
./dunlin bench --node-jars JARS --nodes 5 --cores-per-node 6 --cards 1000000 --history 1000000 --ramp 8s --warm-up 15s \
  --epoch-millis 100 --for 20s --seed SEED --queries q.sql --subscribe-all --rate 250000   # or: --queries bespoke.sql --rate 300000
```

The queries had the seeds 38101 and 38102. All runs were sustained with right answers, and the host was quiet. The time ran out in the third round.

| seed | commit | all subscribed: p50, p99 | events a CPU-second | bespoke: p50, p99 | events a CPU-second |
|---|---|---|---|---|---|
| 38111 | `8a6c6b5f` | 157, 613 | 13,563 | 122, 214 | 19,435 |
| | `4aaf78eb` | 127, 207 | 16,473 | 120, 195 | 19,022 |
| 38112 | `8a6c6b5f` | 136, 227 | 14,983 | 121, 201 | 19,553 |
| | `4aaf78eb` | 126, 202 | 16,829 | 115, 187 | 20,639 |
| 38113 | `8a6c6b5f` | 133, 221 | 15,796 | | |

By the medians that is 1.11 and 1.02 times the release, where the goal was twice. [Subscribers are under a quarter of the first case's CPU](unlike-views.md#subscribers-and-the-exchange).

Storms had one run of each kind, with default epochs and `--rate 420000 --fleet-payments 20000 --for 50s --seed 38112`. Both were sustained with right answers. The release was not run.

| scenario | untouched views: p50, p99 | touched views | events a CPU-second |
|---|---|---|---|
| `steady` | 53, 203 | 51, 197 | 25,285 |
| `storm` | 56, 164 | 54, 175 | 23,962 |

The steady run had a stall of nearly 500 ms, so its p99 flatters the storm. Other steady runs at that rate had 106 to 132, with other data, and against those the storm's is 1.2 to 1.5 times. One pair cannot settle a goal of 1.25.

## Flink with Kafka

Single runs of `4aaf78eb` with seed 38121. Four ran at once, each pinned to 8 cores of the large machine. Answers were right.

| queries | events/s | Flink | Kafka | together | Dunlin |
|---|---|---|---|---|---|
| one | 300,000 | 193,474 | 386,598 | 128,944 | 127,938 |
| three | 100,000 | 62,759 | 217,865 | 48,724 | 46,977 |
| Nexmark q4 | 200,000 | 289,232 | 232,964 | 129,033 | |
| q5 | 200,000 | 405,679 | 398,804 | 201,106 | |
| q6 | 200,000 | 268,833 | 231,750 | 124,459 | |
| q7 | 200,000 | 228,238 | 367,309 | 140,768 | |

My time limit ended the Nexmark runs before Dunlin's side had reported. Under three queries the ratio [was 1.39](figures-of-format-6.md#tollgate). Dunlin's figure is about as it was, and Flink's is 40% higher on this machine.

Nexmark then ran on four cores of the busy machine, at 100,000 events/s with seed 38122 and right answers. The last column is from two shorter runs of `dunlin nexmark`, ten minutes apart.

| query | Flink | Kafka | together | Dunlin | new code over the release |
|---|---|---|---|---|---|
| q4 | 229,341 | 223,714 | 113,246 | 43,403 | 0.79 |
| q5 | 415,498 | 230,681 | 148,329 | 52,493 | 0.83 |
| q6 | 222,607 | 237,530 | 114,913 | 56,883 | 0.94 |
| q7 | 351,824 | 370,370 | 180,430 | 69,565 | 1.10 |

## Interfaces

`dunlin interfaces` ran at `4aaf78eb` in turns with the release, on four cores of a machine whose load was 40 to 75. The second pair was much slower on both sides. All rows were checked.

| 500,000 rows, thousand rows/s | release | new | release | new |
|---|---|---|---|---|
| `java-columns` | 4,082 | 3,189 | 1,678 | 1,463 |
| `java-rows` | 961 | 869 | 549 | 453 |
| `copy-csv` | 152 | 269 | 107 | 158 |
| `copy-text` | 158 | 262 | 116 | 171 |
| `copy-binary` | 150 | 257 | 105 | 125 |
| `http-csv` | 949 | 711 | 606 | 487 |
| `http-json` | 835 | 813 | 471 | 365 |
| `insert-values` | 76 | 67 | 45 | 45 |
| `insert-single` | 0.33 | 0.33 | 0.21 | 0.20 |
| `batch` | 22 | 25 | 12 | 14 |
| `batch-one-by-one` | 0.74 | 0.58 | 0.30 | 0.33 |
| `script-copy` | 145 | 262 | 104 | 143 |
| `script-values` | 60 | 65 | 42 | 35 |
| `java-subscribe` | 1,386 | 1,892 | 730 | 621 |
| `subscribe` | 592 | 766 | 675 | 443 |
| `select` | 810 | 880 | 530 | 710 |
| `http-subscribe` | 409 | 534 | 463 | 428 |
| `http-select` | 841 | 1,069 | 530 | 614 |
| `copy-to-csv` | 882 | 930 | 709 | 558 |
| `copy-to-text` | 784 | 1,005 | 465 | 676 |
| `copy-to-binary` | 1,094 | 1,484 | 902 | 952 |
| `script-copy-to` | 850 | 969 | 584 | 492 |

The Java client's writes were 9 to 22% slower in both pairs, but the rounds within a run differ by more. `COPY FROM` gained, and is still far from the 2 million rows/s that it had on 8 cores before [large writes were staged](staged-writes.md).

Calls of 10 rows looked slower in every way in the first pair. That was the machine: with both builds running at once, only HTTP was. These are rows/s in two such runs of 200 calls:

| way | release | new |
|---|---|---|
| `java-columns` | 1,438, 1,446 | 1,725, 1,642 |
| `java-rows` | 1,622, 1,703 | 1,572, 1,592 |
| `copy-csv` | 726, 712 | 949, 830 |
| `http-csv` | 1,335, 1,107 | **777, 801** |
| `http-json` | 1,353, 1,244 | **807, 872** |
| `insert-values` | 777, 799 | 971, 1,035 |
| `insert-single` | 307, 330 | 430, 354 |
| `batch` | 717, 763 | 919, 939 |

That is the price of [a `POST` that is one commit](whole-posts.md).

`KafkaSpeed` ran once on the release and twice on the new code, which also times Avro between the other formats. These are of the second pass.

| | release | new | new |
|---|---|---|---|
| JSON source: records/s, µs of CPU | 579,000, 6.0 | 417,000, 7.0 | 427,000, 6.6 |
| JSON sink | 383,000, 6.7 | 325,000, 7.8 | 394,000, 6.3 |
| Avro source | | **20,900, 26.0** | 191,000, 13.7 |
| Debezium source | 282,000, 11.4 | **20,700, 23.8** | 263,000, 9.9 |
| one record from source to sink: p50, p99 | 26, 53 | **231, 672** | 22, 44 |

The JSON source may be slower. The first run's last two minutes are not explained. Other work could use the same cores, which I recorded only in the second run, where there was none.
