# As-of joins

## The problem

"The rate at the payment's time" could be written only as a correlated subquery. That joined each payment to every earlier rate of its currency, and ranked the pairs.
With 20,000 payments and 365 rates a currency, the build failed with `54000`. A join to periods made by `lead` worked, but tried every rate for each payment, with a currency on one shard.

The goals: a corrected rate revises only its period, a million payments over 10,000 rates a currency build in seconds, and a hot currency spreads.

## Options

Only the last was built and measured. The others were ruled out on paper.

| design | why not |
|---|---|
| a new join operator, with the rates copied to every shard | Stores are sorted by hashes, so a changed rate would read all payments of its currency. Copies end at 100,000 rows. It is the fastest build, and the way to go if stores ever get an order within a key |
| one window over the union of payments and rates | A partition is in one shard's memory, and would hold a currency's payments |
| each period copied to the buckets of time that it covers | The last period has no end, and no width suits both daily and per-second rates |
| each period cut into aligned powers of two | Each payment is stored once for each power |
| a width from the key's mean spacing | One rate dated 1970 spoils it, and a change of width revises every payment |
| **buckets that the payments ask for** | |

## What was built

All spellings become one step, `Rel.AsOf`. A one-off query sorts the right rows and searches them. For a view, `AsOfBuckets` writes the step in existing operators, after errors have been carried, so that a row in doubt spoils no window's partition.

1. An aggregate lists the buckets of 33 ms that have payments. A hot key's rows fold on their way there.
2. A window over those buckets and the rates gives each bucket the rate in force at its start. A partition is one key's span of 71 minutes.
3. A second such window, over spans and each span's last rate, gives what was in force at a span's start.
4. An ordinary join on the key and the bucket pairs the payments with those rates.

The windows needed one new call, the n-th row that counts from a frame's end, which also gives `IGNORE NULLS` and `nth_value`.

## Figures

Three nodes of one core and 1.3 GB, on four cores of a busy machine. A million payments, 80% in one currency, and 10,000 rates in each of three. Single runs, with buckets of 16 ms and spans of 18 minutes. The view's sum equalled the one-off query's.

| rates are apart by | build | one-off query | a corrected rate, to a fresh read of the total |
|---|---|---|---|
| a second | 8.9 s | 0.7 s | 143 ms |
| a minute | 12.0 s | 0.6 s | 81 ms |
| a day | 14.4 s | 0.9 s | 2,091 ms, and 129 ms for the next correction |

The 2 s were probably the loading of the top partition, which had 800,000 spans over 27 years. Spans are now four times as long.

## What it costs

Where nearly every left row has a bucket of its own, as here or with cards for keys, it passes two aggregates, two windows and both sides of a join. That is several times a plain join.
With today's widths, the build with a rate each minute took 12.8 s.

`make_rules.py` has 150 rules that read `now()`, and 150 over three as-of joins. They were compared with 300 windowed rules on the same three nodes, in one run each. All answers were right.

| rules | events for a CPU-second | freshness p50, p99 (ms) | busiest node over the median |
|---|---|---|---|
| `now()` and as-of | 10,356 | 104, 210 | 1.10 |
| windowed | 17,921 | 74, 134 | 1.01 |

```sh
python3 bench/tollgate/make_rules.py --count 300 --seed 71 > rules.sql    # and with --windowed
./dunlin bench --queries rules.sql --nodes 3 --cores-per-node 1 --cards 200000 --history 200000 --rate 20000 --epoch-millis 100 --warm-up 30s --for 30s --seed 71
```

That is 1.7 times the CPU, where the goal is 2. But at this low rate fixed costs weigh on both, and the difference is 41 µs an event, so at a high rate the ratio is likely to be well over 2.
With paced epochs and a warm-up of 20 s, the p99 was 1,480 ms against 86 ms. The windows were the largest part of the operators' time.
