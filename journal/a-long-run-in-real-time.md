# A long run in real time

Do memory, disk and waits stay level for two hours, with real windows, a longer retention, and faults?
**They did for 92 minutes. Then the generator ran out of heap, so the run has no p99, and its answers are unchecked.**

One run of `4aaf78eb`. Five nodes and the generator shared five cores of a busy machine. Its disk set the rate. The queries had seed 61207.

```sh
dunlin cluster start --nodes 5 --cores-per-node 1 --memory-per-node 2g --keep-changes 10m --remember-writes 10m
DUNLIN_JAVA_OPTIONS=-Xmx6g dunlin bench --connect ... --queries queries.sql --seed 61208 --rate 10000 --cards 400000 \
  --history 0 --retention 70m --for 120m --batch 20ms --expect-faults
```

Every 12 minutes another node was away for 15 s. Four were killed, two paused, and one killed and wiped. No write was refused.
The lag was read every 10 s, which can miss a failover. The rest was read every 20 s, and is for all five nodes.

| from minute | lag, median and most, ms | peak of disk, GB | peak of anonymous memory, GB | cores, median |
|---|---|---|---|---|
| 0 | 60, 960 | 2.8 | 11.5 | 3.5 |
| 20 | 60, 280 | 9.9 | 11.6 | 3.3 |
| 40 | 60, 221 | 15.2 | 11.5 | 3.4 |
| 60 | 40, 580 | 20.7 | 11.5 | 3.5 |
| 70, as expiry began | 140, 480 | 20.7 | 11.5 | 3.8 |
| 80 | 140, 600 | 18.7 | 11.5 | 3.8 |

The disk's peak was 21.7 GB, after minute 90, or about 520 B for each kept payment. The median lag rose by 80 ms once rows expired. Only 22 minutes had a full table.

## Why the generator failed

`Arrivals` keeps a time for each version of each subscriber. Short epochs made 263,000 versions for the 400, and those arrays were growing when the 6 GB ran out.
It is not fixed. Give such a run a far larger heap, or `--epoch-millis 100`, until old arrivals are folded into the histograms as the run goes.
