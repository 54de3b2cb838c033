# The last comparisons of format 7

Where does the code stand against its goals, the release `8a6c6b5f` and [the baseline](baseline.md)? This entry has each run behind [the manual's figures](../docs/performance.md) that no other entry has.

The large machine, the method and the terms are those of the [first comparison](first-redesigns-against-the-release.md). Seeds were new, and waits are in ms.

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
