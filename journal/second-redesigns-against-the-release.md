# The second redesigns against the release

How does the main job compare with the release `8a6c6b5f` after the second redesigns?

The machine, the method and the terms are those of the [first comparison](first-redesigns-against-the-release.md), which also says what these short runs hide.
Options were the defaults, and the seeds were new. Waits are in ms, and those for results are of revisions.

## The sixth hour

```sh
python3 bench/tollgate/make_queries.py --seed 90743 > queries.sql
./dunlin bench --node-jars JARS --dir DIR --queries queries.sql --seed 90744 --scenario hour-six \
  --rate 150000 --nodes 5 --cores-per-node 6 --retention 60s --for 100s
```

| run | commit | host wait | CPU µs for an event: second minute, full | p50, full | p99: second minute, full | peak of disk for a kept payment | sustained |
|---|---|---|---|---|---|---|---|
| 1 | `8a6c6b5f` | 71 s | | | | | **no** |
| 2 | `8dd2c9bc` | 7 s | 69.9, 68.0 | 43 | 89, 110 | 504 B | yes |
| 3 | `8a6c6b5f` | 2 s | 52.8, 90.1 | 102 | 172, 199 | 1,401 B | yes |
| 4 | `8dd2c9bc` | 5 s | 68.8, 97.9 | 123 | 87, 778 | 482 B | **no** |

The virtual machine failed after run 4, so the third pair gave nothing. All answers were right: 61,000 to 154,000 rows a run, compared with DuckDB.

Run 1 ended in the warm-up, 20 s behind, with 7,778 refusals. The cause is not known.

**In run 4, 96% of the inputs were refused at least once.** The cause is not known.
