# The last comparisons of format 9

Where does 0.9 stand against its goals and against the release `5a00cb2b`, which is 0.8? This entry has every run behind [the manual's figures](../docs/performance.md) for one machine.

## Method

Each series had a new virtual machine of 32 AMD EPYC cores and 128 GiB. The builds took turns, the release first, each with its own `dunlin bench` and no code cache. Seeds were new.
Where a series names fewer cores, it was pinned to them, and other series ran on the rest and on the same disk. Waits are in ms, and a pair such as 62/204 is a p50 and a p99. Answers were right unless the text says otherwise.

*Host* is how many seconds the machine's cores waited for their host during a turn. A turn of 240 s has 7,680. The manual marks runs with over 400.

## Five nodes through faults

`bc09c803` had all 32 cores.

```sh
bench/stalls/stalls.py ./dunlin --nodes 5 --cores 6 --grid-width 32 --epoch-millis 0 --views 3000 --rate 400000 --cards 2000000 --ramp 20 \
  --warm-up 14 --seconds 14 --heap 12g --generator-heap 12g --seed SEED --phases kill-owner,return,hang-owner,join,drain-owner,quiet --keep
```

Each phase has the latest result of all writes, and after it the bystander's.

| seed | build | host | before | kill | return | pause | join | drain |
|---|---|---|---|---|---|---|---|---|
| 120101 | 0.8 | 753 | 638 | 1,965, 1,445 | 1,149, 903 | 7,041, 6,033 | 1,013, 784 | |
| | 0.9 | 2,216 | 1,553 | 6,741, 3,970 | 1,520, 939 | 14,028, 8,763 | 14,859, 5,823 | |
| 120102 | 0.8 | 2 | 253 | 1,823, 1,347 | 423, 321 | 5,188, 3,974 | 465, 411 | 477, 288 |
| | 0.9 | 1 | 253 | 1,767, 1,329 | 448, 324 | 4,212, 3,348 | 535, 423 | 314, 201 |
| 120103 | 0.8 | 1,020 | 463 | 2,320, 1,499 | 1,110, 801 | 10,889, 7,122 | 8,361, 3,365 | |
| | 0.9 | 702 | 427 | 2,173, 1,366 | 792, 714 | 8,838, 5,902 | 2,710, 1,677 | |

**A kill costs five nodes what it did.** They have no running spares, so [the replay](returns-and-overload.md#a-failover-among-five-nodes) is still there. The pause came soon after the return, and met cold standbys.
Only the first run of 0.9 refused writes: six. `bench/figures/kills.csv` has each second's p99, from the kept traces.

**The plan had a fault.** A return or a join lasts until the new node is ready, which was up to three times the phase's length, but the load's length is fixed beforehand. So the load ended before the drain in four runs, and during it in two.
In 0.9's second run the check then read from the node that was leaving, and got "This node owns no shard". That run's answers are unchecked.

## The highest rate

`067bd363`, with queries of seed 120201. Two clusters ran side by side, on 16 cores each. Each stayed up for all the rates of its turn, so only the first met cold code.

```sh
./dunlin cluster start --nodes 5 --cores-per-node 3 --memory-per-node 9g --java-option=-Xms9g --java-option=-XX:+AlwaysPreTouch
./dunlin bench --connect NODE --queries q.sql --seed SEED --rate RATE --cards 500000 --history 0 --ramp 4s --warm-up 4s --for 15s
./dunlin bench --connect NODE --queries q.sql --seed SEED --rate RATE --scenario hour-six --retention 24s --for 16s
```

The full set ran 250,000 first, for 10 s after 24, then 400,000 for 12 s, then its highest rate, and last 100,000 for 10 s. The highest rose by a step after a turn that sustained it, and otherwise fell.
Cells have the waits and the events for a CPU-second.

| seed | build | host | 100,000 | 250,000 | 400,000 | highest |
|---|---|---|---|---|---|---|
| 120211 | 0.8 | 579 | 46/140, 14,879 | 89/316, 24,786 | 166/576, 38,780 | 540,000: 188/410, 46,114 |
| | 0.9 | 4 | 44/170, 16,978 | 85/217, 24,591 | 130/495, 38,873 | 540,000: 182/460, 45,935 |
| 120212 | 0.8 | 2 | 39/142, 17,955 | 90/178, 26,660 | 136/468, 39,175 | 585,000: 175/486, 48,612 |
| | 0.9 | 3 | 39/172, 16,875 | 84/260, 25,929 | 120/465, 40,207 | 585,000: 269/972, 46,293. **The lag grew by 429** |
| 120213 | 0.8 | 2 | 36/179, 18,394 | 57/161, 27,098 | 142/405, 38,455 | 630,000: 292/1,395, 50,267. **The lag grew by 588** |
| | 0.9 | 1 | 42/182, 16,467 | 71/192, 27,126 | 140/434, 39,696 | 540,000: 177/638, 46,051. **The lag grew by 206,** where 200 is allowed |

By the medians, 0.9's p99 is a fifth higher at the two low rates. The ranges overlap.

The sixth hour began with 150,000 for 12 s after 12, to compile the code. Its p99 there was 500 to 878 in 0.9, and 578 and 689 in 0.8, whose first run fell 10 s behind. All later runs were sustained.

| events/s | 0.8 | 0.9 |
|---|---|---|
| 300,000 | 186/744, 28,924 | 136/373, 29,262 |
| 330,000 | 148/334, 31,253 | 120/313, 32,144 |
| 365,000 | 137/326, 34,149 | 154/417, 34,125 |
| 400,000 | 182/482, 35,095 | 152/491, 36,048 |
| 440,000 | 179/552, 37,429 | 170/475, 37,524 |
| 485,000 | not run | 205/469, 39,227 |

**I started too low, and found neither limit.** I had gone by [runs on cold code](cost-at-the-highest-rate.md#the-highest-rate), in which 0.8 fell behind at 267,000 and 0.9 seemed 1.19 times as fast.
Here the two differ by at most 3% in CPU time at every rate. So that gain was probably one of starting up, though those runs also kept payments for 45 s.

## The number of queries

`d272b27a` on 8 cores, with seeds 120351 to 120353: three nodes of two cores, and `--set full --count N --cards 200000 --history 0 --rate 100000 --for 8s`, from 3,000 queries down.
`bench/figures/runs.csv` has the runs. The release's first with 3,000 queries fell behind on a busy host, and gave no report. The figures of format 6 that this file had are at `dc55884a`.

## One bad node

`d272b27a` on 8 cores: `stalls.py ./dunlin --warm-up 15 --seconds 10 --seed SEED --phases quiet,pause-random,slow-owner,kill-owner,hang-owner`. Cells have the p99 of the bystander, and of all writes. Nothing was refused.

| seed | build | host | quiet | random pauses | slow owner | kill | pause of 5 s |
|---|---|---|---|---|---|---|---|
| 120301 | 0.8 | 498 | 794, 878 | 713, 771 | 259, 311 | 615, 767 | 1,405, 1,762 |
| | 0.9 | 41 | 732, 686 | 632, 506 | 252, 290 | 465, 329 | 278, 325 |
| 120302 | 0.8 | 95 | 460, 577 | 793, 859 | 253, 327 | 500, 652 | 1,482, 1,731 |
| | 0.9 | 1 | 790, 535 | 610, 384 | 239, 280 | 231, 303 | 363, 352 |
| 120303 | 0.8 | 4 | 416, 514 | 772, 812 | 243, 300 | 545, 683 | 1,258, 1,627 |
| | 0.9 | 0 | 446, 356 | 379, 490 | 261, 278 | 275, 345 | 276, 310 |

The quiet phase is worse than most faults, probably because I had halved the warm-up and other clusters were loading on the same disk. So it is no yardstick, and the random pauses after it may suffer too.
The latest of all 0.9's results took 415 to 619 in a kill or a long pause, and up to 935 in the random pauses. A node used 0.18 to 0.27 cores, against 0.10 to 0.20 in 0.8.

## Steady load and unlike views

`32fb8560` has the final code. Steady load had all 32 cores, queries of seed 120601, and the manual's options.
Unlike views then had 16, with `make_unlike.py --seed 120621`, seeds 120631 to 120633, and `--nodes 5 --cores-per-node 3 --memory-per-node 8g --rate 100000 --cards 200000 --history 0 --ramp 20s --warm-up 10s --for 12s`.

| seed | build | host | results | acknowledgment | `INSERT` | lookup: table, view | events a CPU-second | unlike views |
|---|---|---|---|---|---|---|---|---|
| 120611 | 0.8 | 1,362 | my time limit ended its check | | | | | 7 s behind, and ended likewise |
| | 0.9 | 872 | 164/1,042. **The lag grew by 308** | 55/352 | 36/2,052 | 12/274, 12/302 | 25,150 | 1,272/**4,096**, 7,946 |
| 120612 | 0.8 | 2 | 54/395 | 19/297 | 7/134 | 3/30, 4/27 | 27,319 | 299/857, 7,708. **47,997 refused** |
| | 0.9 | 2 | 50/480 | 18/329 | 6/331 | 3/29, 4/29 | 26,678 | 268/800, 7,612 |
| 120613 | 0.8 | 1 | 50/268 | 18/169 | 6/53 | 3/32, 4/29 | 27,853 | 262/1,071, 7,757. **29,004 refused** |
| | 0.9 | 2 | 50/227 | 17/134 | 6/50 | 3/31, 4/30 | 26,959 | 374/1,315, 7,676 |

An event costs 0.9 about 3% more. Both builds' p99 is well over [format 7's](last-comparisons-of-format-7.md) 134 to 218 with the same command, and moves with that of acknowledgments. The disk may have been slower, which I did not measure.
The highest rate under unlike views was not sought.

## All subscribed, and the baseline

`4af7116f` on 16 cores. **These turns were not alike:** beside 0.9 ran a rolling upgrade and backups, and the machine used a quarter more CPU than in the other turns.
With `--subscribe-all`, the method was that of the highest rate, with heaps of 7 GB, queries of seed 120501, and a first run of 12 s after 24.

| seed | build | host | 200,000, on cold code | highest |
|---|---|---|---|---|
| 120511 | 0.8 | 395 | 618/1,588, 21,870. **687,879 refused** | 345,000: 322/753, 27,686 |
| | 0.9 | 256 | 598/1,165, 17,282. **The lag grew by 214** | 345,000: 600/1,608, 29,518 |
| 120512 | 0.8 | 147 | 368/561, 14,958 | 380,000: 452/903, 30,087 |
| | 0.9 | 274 | 767/1,290, 17,085 | 380,000: 895/**2,244**, 31,041 |
| 120513 | 0.8 | 110 | 202/365, 16,733 | 420,000: 436/1,576, 32,681. **The lag grew by 297** |
| | 0.9 | 96 | 383/607, 15,677 | 345,000: 292/638, 28,454 |

[The baseline](baseline.md) ran next, in 0.8's turns, with queries of seed 120521. The rate was lowered to suit its 16 cores:
`--rate 100000 --nodes 5 --cores-per-node 3 --memory-per-node 7g --cards 500000 --history 500000 --warm-up 20s --for 15s`.

| seed | `2d14ecd` | 0.9 |
|---|---|---|
| 120531 | 116/259, 11,013 | 89/406, 10,158 |
| 120532 | 74/132, 11,510 | 46/133, 11,998 |
| 120533 | 75/151, 11,536 | 46/292, 11,971 |

## Upgrades and backups

`4af7116f` on 8 cores, beside the series above. The scripts need what only 0.9 has, so 0.8 was not run.

**From 0.8.** Three nodes of two cores were loaded with `--set full --history 20000000 --cards 200000` and seeds 120311 to 120313, and stopped. From `cluster start` with 0.9, it took 10.2, 8.0 and 6.9 s until a write showed in a fresh read of a view.
All views were live at their former query versions. Eleven had the same rows as before, and a twelfth, which was larger, the same count.

```sh
bench/maintenance/upgrade.py --nodes 4 --cores-per-node 2 --heap-mb 5000 --payments 300000 --cards 100000 --rate 20000 --seconds 140 --warm-up 12 --quiet 1
bench/maintenance/backup.py --nodes 3 --cores-per-node 2 --heap-mb 6000 --payments 5000000 --cards 200000 --rate 40000 --seconds 50 --quiet 8 --warm-up 15 --views-seconds 5
```

| seed | restarts under load, of 8 | the p99 of each | all | writes that got a `57P03` |
|---|---|---|---|---|
| 120321 | 5 | 1,015, 1,594, 561, 466, 506 | 179/1,025 | 2 |
| 120322 | 5 | 954, 521, 447, 338, 263 | 167/810 | 2 |
| 120323 | 7 | 552, 765, 458, 357, 336, 347, 326 | 132/601 | 1 |

My load was too short, so the kill and `raise-level` met none. [Earlier runs](rolling-upgrades.md) have those, and traced such errors to the stopping node.

| seed | MB sent, of the backup's size | between backups | in them | restore of the tables |
|---|---|---|---|---|
| 120331 | 150 of 150, 18 of 168, and at rest 61 of 186 | 196/377 | 261/568 | 9.9 s |
| 120332 | 151 of 151, 17 of 168, and at rest 61 of 186 | 195/367 | 239/424 | 9.6 s |
| 120333 | 149 of 149, 15 of 164, 47 of 178, and at rest 8 of 186 | 139/302 | 152/319 | 9.7 s |

The restored payments were equal. The script does not wait for the load's own check of the views. A third backup sent 26 or 33%, probably after a merge.

## Subscribers and changing views

`32fb8560` on 16 cores, beside the unlike views. The subscribers had the manual's command, and all 40,000 copies were exact.

| seed | host | none | all connect, in 18 s | all follow | 10,000 reconnect | after that |
|---|---|---|---|---|---|---|
| 120401 | 872 | 49/116 | 426/2,179 | 107/206 | 213/419 | 35/173 |
| 120402 | 2 | 32/56 | 117/984 | 32/84 | 55/314 | 27/72 |
| 120403 | 2 | 28/64 | 136/1,334 | 28/69 | 67/315 | 25/69 |

Changing views had `make_unlike.py --seed 120411`, and
`--scenario churn --change-every 200ms --kill-every 0 --nodes 4 --cores-per-node 4 --memory-per-node 8g --rate 50000 --cards 100000 --history 20000 --ramp 8s --warm-up 10s --for 15s`.

| seed | build | host | results | made, skipped | create: p50, longest | replace: p50, longest |
|---|---|---|---|---|---|---|
| 120412 | 0.9 | 1,362 | 1,039/**2,668** | 13, 67 | 5.0, 12.0 s | 11.5, 12.4 s |
| 120413 | 0.9 | 2 | 260/566 | 9, 68 | 11.1, 14.7 s | 14.4, 15.9 s |
| 120414 | 0.9 | 1 | 240/566 | 9, 68 | 0.7, 14.7 s | 13.0, 13.6 s |
| 120412 | 0.8 | 336 | 13,432/**16,896** | 63, 27 | 3.6, 6.3 s | 4.7, 6.2 s |
| 120413 | 0.8 | 347 | 6,040/**12,568** | 19, 55 | 8.6, 12.8 s | 3.3, 14.5 s |
| 120414 | 0.8 | 291 | 8,784/**13,304** | 60, 13 | 2.9, 4.9 s | 3.7, 4.8 s |

The manual had an earlier run with 5 of 104 changes skipped, so I suspected a regression and ran 0.8 afterwards, on another and busier machine.
It ended 10 s behind each time, while 0.9 kept results fresh and let its builds wait. The machines differed, so this settles nothing.

## Flink, Kafka and what ran out of time

`8b76b636` has the final code. Up to five series shared the machine, and each turn was cut off at 140 s. The host's waits were 336, 347 and 291 in the turns of the first three rows' Flink, and 157, 580 and 196 in the others.
Seeds were 120421 to 120423, and heaps 18 GiB. Nexmark's two sides ran apart, as `peers --dunlin-rate 0` and `dunlin nexmark --nodes 3 --cores-per-node 1`. The three queries had `--cards 200000 --history 0`.

| events for a CPU-second | Flink alone | with Kafka | Dunlin |
|---|---|---|---|
| three queries, 100,000/s | 57,061, 47,316, 49,892 | 37,390, 32,664, 33,712 | cut off, 25,758, 28,523 |
| q4, 200,000/s | 213,389, 184,967, 200,867 | 83,954, 88,997, 102,005 | 33,557, 33,789, 43,234 |
| q5 | cut off, 233,504, 258,161 | cut off, 88,163, 103,696 | 72,674, 59,701, 67,889 |
| q6 | 199,920, 183,075, 183,435 | 98,648, 90,726, 93,270 | 73,611, 64,767, 64,288 |
| q7, where Flink ended 3.8 s behind | 205,513, cut off, 181,822 | 100,342, cut off, 83,473 | cut off |

Both sides are well below [longer runs](cost-at-the-highest-rate.md#beside-flink) on Nexmark, and q4 was the first query of new processes. The goal's rate of 400,000 was tried once, for q5 with epochs of 200 ms. Flink with Kafka had 137,359, and Dunlin's side was cut off.
Under the first 3, 10 and 30 queries of the full set at 100,000 events/s, Flink with Kafka had 47,939, 41,306 and 25,045, in one run each of 12 s after 20. Thirty at 50,000 had 24,798.

`mvn -pl testing/connectors -am test -Dtest=KafkaSpeed -Dsurefire.failIfNoSpecifiedTests=false -Drecords=500000` had four cores for its nodes and brokers. That is a quarter of its usual records, so its rates do not compare with earlier ones. 0.8 was not run.

| thousand records/s | first pass | second pass, which the manual has |
|---|---|---|
| JSON source | 36, 33, 32 | 185, 128, 141 |
| Avro source | 60, 40, 50 | 89, 74, 70 |
| Debezium source | 64, 48, 42 | 53, 44, 47 |
| JSON sink | 92, 79, 97 | 189, 114, 136 |
| Avro sink | 107, 77, 81 | 177, 121, 118 |

`stalls.py --warm-up 30 --seconds 10 --phases quiet,pause-random,kill-owner` ran again, on 0.9 alone. Its quiet phase was still the worst, so the short warm-up was not the whole cause, and the goal of 1.5 times has no yardstick here.

| seed | quiet | random pauses | kill | the latest of all, in the kill |
|---|---|---|---|---|
| 120361 | 353, 374 | 219, 278 | 337, 391 | 680 |
| 120362 | **3,546,** 2,715 | 339, 338 | 351, 408 | 1,195 |
| 120363 | 703, 803 | 244, 301 | 636, 546 | 1,122 |

**Not measured.** I had packed the turns too tightly. `dunlin interfaces` with 500,000 rows and `storm.py` were cut off in all three, before any figure. `definitions.py` got through only 300 views, where a change took 46 to 70 at p50 and 313 at most.
Never started were PostgreSQL subscriptions, `backup_scaling.py`, indexes, the disk's use under a retention, and a million events/s. One run of `lookups.py --nodes 5 --cores-per-node 4 --rate 420000 --trees 0` at `d272b27a`, on 16 cores, had 8/21 for an administrator and 9/38 for a user.
