# What is left of an event's CPU time

The goal was 1.4 times the events for each core of `5a00cb2b`. [Storing the row and folding later](store-the-row-fold-later.md) had been bounded at 8%, so this work followed the profile.
**The goal is missed.** The sixth hour's [regression](cost-of-the-fixes-for-format-9.md) is gone, and the rest of the profile is flat.

## Method

| name | how |
|---|---|
| small | Three nodes of one core and 3 GB on a busy machine, under async-profiler 4.1. One run each, with unchecked answers. Only the shares within a run count |
| quiet | Two or three clusters side by side on 32 AMD EPYC cores that ran nothing else, with the builds in turns, three runs each. Answers were checked and right. The nodes were new processes with no code cache |

## The regression

Small runs of `hour-six` at 20,000 events/s, with 40 s kept and epochs of 50 ms, took 100 µs an event in both builds. Of the suspects, only the read-ahead for expiry showed: 3.0 µs on the workers, and 1.0 to sort its samples.
The release's own way to read expired rows took about 2 µs, and its merges and collector happened to take more, so the totals were level. The meters and the shared feeds did not show. A larger cost was in both builds.

| cause | before, of 100 µs | change |
|---|---|---|
| `ExpiryForecast` read a block of every run of every followed view, at each step of the horizon | 6.1 | It first guesses from the runs' bounds and the width of its last sample, and samples only near the limit |
| Each review of the read-ahead visited all 3,000 operators, and worked out each group's floors | 2.2 | Each group lists the few that may read their expired rows |
| To compile a window built an exception, for its mark | 1.0, partly within the others | The mark is a constant |
| A pass sorted all the times of its sampled blocks | 1.0 | It takes 32 of each block |

After `febcdd284`, at 30,000 events/s and with epochs of 150 ms, the forecast took under 0.2 of 42 µs, the review 0.35 and the sample 0.28. The runs differ in more than the code.
The guess can miss a view whose rows have become far wider since its last sample. No answer rests on it, but that view's subscribers may then have to start over.

Quiet runs, on five nodes of three cores. The later build is `e4bab9663` without its last three commits, on an earlier base. It has [log first](log-first.md) and all other work of that day too.

```sh
python3 bench/tollgate/make_queries.py --seed 80541 > q.sql
./dunlin bench --queries q.sql --seed 80542 --scenario hour-six --nodes 5 --cores-per-node 3 --memory-per-node 8g \
  --rate 75000 --retention 36s --for 40s    # and with --change-every 5s
```

| | `5a00cb2b` | later |
|---|---|---|
| revision p99, ms | 394, 248, 222 | 143, 135, 114 |
| events for a CPU-second | 8,762, 9,945, 9,673 | 10,846, 10,251, 10,962 |
| with changes of views: revision p99, ms | 3,608, 302, 280 | 338, 237, 214 |
| with changes of views: events for a CPU-second | 7,952, 8,757, 8,597 | 9,613, 8,815, 9,681 |

The release's first run waited 119 s for its host's cores, and was not sustained. The regressed build was not run in this setting, so these runs do not say which change mended the p99.
Changes of views add about 100 ms or more to it, and the regression's runs had those.

## The profile

A small run of the full set at 60,000 events/s, before log first. One merchant in ten was in use, so that each shard had the density of one in a large cluster.

| µs for an event | |
|---|---|
| input, log, sockets and wake-ups | 5.9 |
| operators | 7.4 |
| exchange and subscribers | 2.6 |
| encoding and copying checkpoints | 3.6 |
| merges, three times | 2.8 |
| standbys | 1.3 |
| collector | 1.6 |
| all, without the compiler | 26.0 |

In a like run with all merchants, no method of ours had over 2% by itself. The unlike set, the full set with all views followed, and the core set are nearly as flat.

## Each change by itself

| change | gain | evidence |
|---|---|---|
| [Cheaper conditions](conditions-without-an-index.md) | 14% of the plan under unlike views | That entry's runs. It was not timed again by itself |
| Sorted rows fold one lane at a time, and constant lanes are not gathered (`1c383f6bf`) | Up to 9% of a merge, which is under 1% of a node | 40 real checkpoints, merged by both builds on one core at once. Five rounds took 412, 395, 389, 389 and 340 ns an event before, and 389, 357, 357, 350 and 342 after |
| G1 refines no cards between pauses (`e973d1c7a`) | 2 to 5% in [earlier runs](collectors-and-longer-epochs.md#the-collector) | Its thread had 0.5 of 33 µs in a small run. In overloaded quiet runs it had more events for a CPU-second in four pairs of five, but those differ too much to give a figure |
| A cache looks for expired keys once it has grown by half, not by an eighth (`2e95f5098`) | About 3% of `hour-six`, argued | The passes took 2.0 of 42 µs, and now come a quarter as often. It was not timed. In real time idle windows leave the cache long before they expire |

## Against the release, near the highest rate

Quiet runs of `b59813082`, with the seeds 80551 and 80552. The full set had five nodes of three cores, and `--cards 500000 --history 0 --ramp 20s --warm-up 10s --for 18s`.
Nexmark ran beside it on three nodes of two cores, for 12 s after 16. Both took 400,000 events/s, with right answers.

| | `5a00cb2b` | `b59813082` |
|---|---|---|
| full set: events for a CPU-second | 32,825, 36,987, 36,703 | 35,895, 31,495, 35,916 |
| full set: revision p99, ms | 772, 319, 301 | 360, 496, 425 |
| q4: events for a CPU-second | 81,508, 62,152, 56,457 | 93,787, 57,320, 59,605 |

**No gain shows, and the median p99 is a third worse.** The ranges overlap, and the cause was not sought. Runs this short include much compiling. The highest rate was not searched for, and Flink was not run.

## What lost

**Longer epochs while the cores are full** (`6e38fe8f4`, parked). Epochs of 200 ms had once given 18% more events for a CPU-second. So an epoch was let last as long as epochs take to finish, up to 300 ms.
Five quiet nodes of three cores were offered 500,000 events/s on a busy host, which neither build sustained. All six clusters with the change were 10 s behind within about 30 s, against three of six without it.
A bulk write now waits for its epoch, so longer epochs may starve the window of unanswered writes. That was not confirmed.

**My wrong guess** was that merges hid a large gain. A follower's first level takes only 0.4 µs an event when it runs alone, and half of that is for partial sums, which every policy must fold once.

| argued, and not built | why not |
|---|---|
| Unfollowed aggregates wait at the leaf until the cut | Matching and folding at the leaves take 1.5 µs in all, and most of that is for each row and would stay. Each read would need a logged flush, or every shard's waiting partials |
| Groups are folded into the tree every 30 s | At this density a checkpoint has 2.6 partial sums for an event, in 17 of its 104 bytes. The shuffled row would be a wider one, and standbys would have to match it |
| The Vector API | Packing, hashing and gathering were 2.7 µs of the release, spread over a dozen loops. It is still an incubator module, which every JVM would have to be given |

The 3.6 values of `min` and `max` and the 3.3 rows of joins and prefilters that a payment stores are what is left. Only other stores would change those.
