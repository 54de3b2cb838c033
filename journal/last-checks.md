# The checks after the last fix

All ran once each, on one machine of 32 cores.

## Upgrades, the README and the open bugs, at `32fb85607`

An independent tester (a model) ran these on four cores. The README's commands ran at `ef34d43f8`, which has the same code.

**Released formats.** CI opens stored folders of formats 4 to 8, and restores old backups. Here each release was built from its commit, and ran three nodes with three tables of 18,907 rows, six views, two users with grants, and a named write.
It was stopped, and today's code opened its folders. All rows and users were compared. Then rows were corrected and deleted, and each materialized view was compared with its query.

| format | folders | backup, restored into a new cluster |
|---|---|---|
| 4 | Whole. Grants now hold without credentials, and the named write's repeat gets `72000` and counts once. The changelog says both | that release has none |
| 5, 6 | whole | those have none |
| 7, 8 | whole | whole |

The changelog has a section for each release from 0.5 on, and these upgrades needed no step that it lacks. They had no connectors, retention or credentials.

**The README.** In a fresh clone, `demo`, `package`, `cluster start`, the SQL example with its subscription, `sql`, the console's address, `cluster stop` and a restart all worked, on other ports than the default.
The package's demo ran outside the checkout with only `PATH` and `HOME` set. Both demos' answers were right. Maven's downloads were already cached.
`test --quick` was not seen to its end. On four cores it was stopped after 9 minutes, still in the first of its three suites, with 137 classes passed and none failed.

**Open bugs.** Each of the 44 tests in `testing/known-issues/bugs/` has a line in the [known issues](../docs/known-issues.md), and each test that is named there exists. They were not run. That also holds for the three that were added by `8ed25981f`.
**The goal of a test for each open bug is missed:** 19 more lines are under [With no test](../docs/known-issues.md#with-no-test).

| they need | lines with no test |
|---|---|
| many machines, a large history or a long run | falling behind with 10 million cards; 800 nodes; one core with a long history; the planner's long moves; machines that are short of CPU; a bulk load with spares; rare long waits; the generator's heap |
| a way to bring them about | a wrong cause in a `40003`; an internal error; checkpoints that wait for room; a subscriber that stands still; the log's wait for an intact node; a heap that fills outside the limit |
| only to be written, it seems | a repeat's `22023` after a search in pages, which `LargeWritesTest` reaches and allows; a replace's first subscriber; a late refusal during an upgrade's rebuild; a sink under row security; very unequal heaps |

The bugs' entries have no common mark for being open, so they were searched for words such as "not fixed" and "left". Two called a bug open that had been fixed, and now say so.
Many entries of fixed bugs end with a limit that is left, and those were not all traced to the manual. One says that [a swap of two keys that Connect sends again](bugs/changed-key-loses-or-swaps-values.md) is still open. By reading, such repeats are now skipped while Kafka has their originals, which a user of placeholders vouches for. No test of that swap was found.

## At `cbb4ab63`

Later commits change only tests and documents. The checkers are those of an independent tester (a model). Their clusters had four cores, on a busy machine.

| check | size | result |
|---|---|---|
| Writes, reads, transactions, subscribers and grants | 11,009 writes, 1,564 reads, 6 faults | All 36 checks that the run reached held. The p99 from acknowledgment to subscriber was 1.06 s between faults. The longest time with no acknowledgment was 31 s, in repeated cold starts |
| Large writes | 159 writes, 6 faults | Held |
| A full disk, revisions, a cold start, query changes and meters | 353 writes, 7 faults | Held |

The last adds G8, G15 for disks, Q3, Q4, R4, O3 and M1 to M4 to the promises of the table below. W6, O4, A1, A4, K1 to K4, U1 and U2 are in no record of this commit.

The main job had all 3,000 queries, the seed 5309, and five nodes on 20 cores, with a million cards and a million payments of history.

| scenario | events/s | for | revision to result, p99 in ms | refused | answers |
|---|---|---|---|---|---|
| `steady` | 120,000 | 35 s | 286 | none | right |
| `hot-root` | 120,000 | 35 s | 256 | none | right |
| `storm` | 120,000 | 75 s | 250 | none | right |
| `faults`, one kill | 120,000 | 79 s | 657 | none | right |

Five kills were [ridden out at a quarter of the full scale](bugs/falls-behind-after-five-kills.md#the-same-at-a-smaller-size), at `4162fb66`.

## Promises, at `7bf87161`

An independent tester (a model) recorded clients while nodes failed, on eight cores, and checked the records.

| check | size | result |
|---|---|---|
| Writes, reads, transactions, subscribers and grants | 30,834 writes, 5,163 reads, 14 faults | All 39 checks held. The p99 from acknowledgment to subscriber was 0.52 s between faults. The longest time with no acknowledgment was 24 s, while a disk was rolled back |
| Large writes | 873 writes, 13 faults | Held |
| Views against PostgreSQL | 1,049,988 rows, 304 comparisons, through three growths, two kills and a cold start | Held |
| Named `UPDATE`s of 320,000 rows | Six, through four kills and two pauses | Each counted once |

| [promises](../docs/guarantees.md) | |
|---|---|
| checked | B2 to B11, G1 to G6, G9, G12 to G14, G16 to G20, W1 to W3, W5, T1 to T9, S1, S2, O1, A2, A3 |
| only in part | B1, B12, B13, G7, G10, G11, G21, W4, Q1, Q2, R1 to R3, O2, O5 |
| not by these records | G8, G15, W6, Q3, Q4, R4, O3, O4, A1, A4, K1 to K4, M1 to M4, U1, U2 |

## The main job, at `7bf87161`

Each had all 3,000 queries, and the seed 5309. The first five rows had five nodes on the other 24 cores, with a million cards and a million payments of history.

| scenario | events/s | for | revision to result, p99 in ms | refused | answers |
|---|---|---|---|---|---|
| `steady` | 150,000 | 35 s | 230 | none | right |
| `hot-root` | 150,000 | 35 s | 214 | none | right |
| `storm`, with a great one | 150,000 | 75 s | 204 | none | right |
| `faults`, one kill | 150,000 | 62 s | 559 | none | right |
| `faults`, five kills | 192,000 | 12 minutes | **[It fell behind](bugs/falls-behind-after-five-kills.md)** | 90,301 times | not checked |
| `churn` on 100 node processes, with two kills of five in a replace | 2,000 | 85 s | 9,768 | none | right |

```sh
./dunlin bench --set full --scenario churn --nodes 100 --cores-per-node 1 --shards-per-node 1 --memory-per-node 800m --epoch-millis 350 \
  --java-option=-XX:TieredStopAtLevel=1 --rate 2000 --batch 100ms --cards 50000 --history 100000 --change-every 5s --kill-every 40s --for 85s --p99 60s
```
