# The cluster falls behind after five kills

**Found by** the last check of the main job, at `7bf87161`. Earlier commits had shown the like. **It is open, and no fix has been tried.**

**How it showed.** Five nodes with heaps of 12 GB shared 24 cores with the generator. The rate is 60% of the [320,000](../cost-of-the-fixes.md#near-the-limit) that such a cluster had just sustained for 35 s on 32 cores.

```sh
taskset -c 8-31 ./dunlin bench --set full --scenario faults --faults kill --repeats 5 --rate 192000 --cards 1000000 --history 1000000 \
  --ramp 10s --warm-up 10s --cores-per-node 4 --memory-per-node 12g --seed 5309
```

| seconds of load | lag, sampled every 10 s | refusals so far |
|---|---|---|
| to 514, with four kills | 1.9 s at most | 0 |
| 524 to 581. The fifth kill came at 537, after this had begun | up to 28 s | 18,754 |
| 591 to 652 | under 0.5 s | 18,754 |
| 662 to the end at 722, with no fault | rising to 46 s | 90,301 |

The roster took 43, 66, 92, 251 and 161 s to come to rest after the five returns. Once the load had ended, the answers could be read. A limit of 800 s around the command then cut off their check.

**Cause.** Not known. The tables had no retention, and had taken over 100 million inputs. State that outgrows the caches is a guess, and would fit the earlier run that fell behind after ten minutes. Other tests shared the disk until about the first stall. The nodes' logs were not kept.

**Test.** None but that command, which was run once. It takes a quarter of an hour and most of a large machine.
