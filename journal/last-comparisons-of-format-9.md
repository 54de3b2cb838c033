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
