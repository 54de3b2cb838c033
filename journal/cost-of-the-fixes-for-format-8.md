# What the fixes for format 8 cost

Each commit ran its own benchmark, three times and in turns, on one otherwise idle machine of 32 cores, with no code cache. The 3,000 queries had a new seed. Every run had right answers, and refused nothing.

## `steady`

```sh
python3 bench/tollgate/make_queries.py --seed 11093 > queries.sql
./dunlin bench --queries queries.sql --seed 11094 --scenario steady --rate 100000 --nodes 5 --cores-per-node 6 \
  --cards 1000000 --history 500000 --warm-up 20s --for 25s
```

| commit | p99 from a revision to its result, ms | events for each CPU-second |
|---|---|---|
| 5074c773 | 91, 78, 80 | 11,214, 11,424, 11,829 |
| 75d34e89 | 80, 81, 95 | 11,803, 11,607, 11,712 |

No cost shows. The runs are short and far below the highest rate, and use no connector, migration or transaction.
