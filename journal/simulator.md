# The simulator

`docs/testing.md` says what it does. This is why, and what it has caught. Options with no numbers were argued, not built.

## Knowing the right answer

A version must equal a recomputation over the inputs up to it, so the checker needs every input's position and the order
of each key's writes.

- *Read the order from the logs.* It allows any workload, but then the engine's own record of what happened is the
  oracle. A write that was logged twice, or logged after it was refused, would be expected.
- **Chosen: take it from what clients are told.** Each key has one writer, which waits for one write before the next, and
  retries until it has an answer. So it knows what each write must do, down to the rows that `RETURNING` gives, and an
  `UPDATE` that adds to a column shows if it counts twice. The price is that two clients never race for one key.

A version can be published before its writes are acknowledged, so results are kept and compared at the end of the run.
Versions that a subscriber skips are compared too, since a skip claims that nothing changed. The one gap is a write that
races the drop of its table: 1,239 results were left unknowable, beside 8,668,618 compared.

Each view is written a second time in plain Java, with nested loops and `BigDecimal`. A SQL engine as the oracle would
allow random queries, but a run compares about 2,900 results, and the query side has its own tests. The simulator is for
the protocols. The disk audit parses the log's files from `docs/formats.md`, so it checks that page too.

## What it caught on a fixed roster

| seeds | what | fix |
|---|---|---|
| 4, 6, 7, 8, 11, on its first run | With no views, an epoch finishes without a word from other nodes. A node then thought the cluster live, and sent a write to an owner whose log was still recovering, which stopped that node | A node is live only once it has finished the epoch after its first live one |
| 29, 71, 114, 206 | An `INSERT` over several shards failed its trial with a duplicate key. The client deleted the key. An earlier copy of the `INSERT`, slow on its way to another node, then passed its trial and was saved | The refusal is logged on the shard that refused, before the client is told |

The second did not show in the first 800 seeds, in which a client's call reached its node at once. We suspected it from
reading the code, gave copies a way of up to 3 s, and 4 of 300 seeds failed. The same reading showed that those first runs
were too short for a node ever to let go of an old version, so runs now have long stretches, pauses, and lulls of 400 s.
Those found nothing. A clean sweep says as much about the workload as about the engine.

One case remains by design: a copy that has passed its trial is saved on its other shards, even if a second copy is
refused in between because another client wrote the key. The first copy answers `40003`.

A seed means a run only for one version of the code. The seeds above are kept, but the first five were found with an
earlier workload, and any change in timing moves the others. So the rare case is also a test of its own.

After both fixes, seeds 0 to 2,999 passed: 1.1 million writes, 301,000 definitions, 241,000 resumed subscriptions and
14,000 faults, in 53 CPU-minutes.

## Planted bugs on a fixed roster

Each was planted alone, and run on seeds 0 to 15.

| planted | seeds that failed | mostly by |
|---|---|---|
| a replica answers before its sync | 16 | `SAVED_MEANS_ON_THREE_DISKS` |
| a repeated write is applied again | 16 | `REPEATS_GET_FIRST_POSITIONS` |
| a read takes the last finished version | 16 | `READS_SEE_SAVED_WRITES` |
| a resumed subscription misses its first version | 16 | `RESULT_EQUALS_RECOMPUTATION` |
| a table is read one version late | 16 | `RESULT_EQUALS_RECOMPUTATION` |
| a repeated parcel's rows count twice | 15 | `ONLY_SENT_ROWS_ARE_RETRACTED` |
| a broken link is ignored | 4 | `CLUSTER_GETS_LIVE_AGAIN` |

## Changing rosters

### Which faults are fair

With enough lost disks any system fails, so the simulator must know where the promise ends.

- *Harm at most two named machines in a run.* Simple, but it never tests that a mended cluster can lose two more.
- *Inject anything, and excuse a run afterwards.* Every excuse is a place for a bug to hide.
- **Chosen: ask the rosters first.** A machine counts as harmed until a roster has three complete replicas of every shard
  and names its new process, or no longer has it as a member. A fault that would go past the promise is skipped and counted.

Writing that rule down showed two limits that "fewer than three replicas" hides. Two rolled-back disks and a third node that
stays away past the grace period lose data, and nothing can notice. And a restarted node votes only beside a majority of the
others, so with one of three nodes destroyed, one restart stops the roster until an operator salvages it.

The disk audit credits whatever a machine has ever synced. Demanding that the bytes are still there would fail on every trimmed
log and, as a trial on the fixed roster showed in 4 of 400 seeds, on a wipe while an acknowledgment is on its way. That trimmed
data is still safe is left to the final crash of every node.

One check had to give. A definition was demanded on every node that is ready. A node that was voted out and does not know it is
ready too, so now only those under the definer's roster or a later one are asked.

### What it caught

| found by | what | fix |
|---|---|---|
| every seed | The first safe cut came before any epoch had finished, and the horizon of kept versions threw | It answers 0 until then |
| 22 of 400 seeds, as 1 and 15 | A read was sent again under a new roster, for a version that a restored shard does not have | A read chooses its version afresh under each roster |
| 14 of 400, as 50 and 152 | A node that was voted out told clients that a version they had seen did not exist | It doubts a client only after it has closed an epoch of its own |
| reading the log's recovery, to write the rule above | Two wiped replicas and a newcomer looked like a shard with no records, and opened an empty log while the third replica was down | Empty copies count with those that are down |
| 3450 | That fix took every newcomer for a wiped disk, so a shard waited though two intact formers were up | A copy records that it began on an empty disk |
| 1699 | A table was dropped after some shards had saved a write. It could be neither saved nor refused, and 2,600 retries got `40003` | A trial that finds the table gone says so at once |

The price of the empty-disk rule is that a new cluster waits for all its founders: founding looks just like two wipes.

Five failures were the simulator's own:

- Retries of a write doubled while a full disk refused them at once (97).
- A harmed machine that was then drained stayed harmed for ever (509).
- An outage began at the instant that a partition healed, with eight evictions under way, which is no single failure (3450 again).
- A bit flipped in bytes that a running node had yet to sync, so the audit found two copies (21).
- A cap on a run's events stopped long runs that were sound (125, 518). It is now a cap on one virtual second.

`DiskGrowthTest` first failed too: 83 KB grew to 132 KB over 480 writes. With each producer's memory cut from 10,000 outcomes to
50, it was 77,406 and 77,573 bytes, so the test now allows for the outcomes. Definitions and subscriptions also leave notices in
the checkpoints, which are never dropped. No check covers that.

### Cheap seeds

With failover the cluster works on through a fault, so runs got longer: about 1.5 s of a core each, on a busy machine. The
profile was flat, with no method over 5%. So the work was cut, not tuned. Seven seeds in eight have a quarter of the load, no
fault begins after 250,000 events (a million in the heavy ones), and lulls are rarer. That gave 0.8 s a seed, with more rosters
in each: 16 against 14.

After the fixes above, seeds 0 to 19,999 passed, in 17 minutes on 10 cores: 127,158 faults, 303,122 rosters, 3.6 million
writes, 560,000 resumed subscriptions and 21 million results compared. Another 10,929 faults were skipped as past the promise.

### Planted bugs

Each was planted alone, and run from seed 0.

| planted | first caught by seed | seeds that failed | mostly by |
|---|---|---|---|
| acknowledge after two copies | 0 | 37 of 40 | `SAVED_MEANS_ON_THREE_DISKS` |
| a log replica answers before its sync | 0 | 39 of 40 | `SAVED_MEANS_ON_THREE_DISKS` |
| checkpoints are never synced | 0 | 30 of 40 | `CLUSTER_GETS_LIVE_AGAIN` |
| a repeated parcel counts twice | 0 | 33 of 40 | a check in the engine; 11 by wrong results |
| no fence: the log takes messages of old rosters | 0 | 23 of 40 | checks in the log |
| no fence: a restarted process acts in its old roster | 3 | 3 of 40 | a check in the log |
| trust an old disk: a restarted owner stays complete, and keeps its own tail | 44 | 20 of 300 | wrong or lost writes |
| the log takes old rosters' messages, with its own checks off too | none | 0 of 40 | |
| no fence: replicas go on acknowledging to a deposed owner | none | 0 of 200 | `FencingTest`, on its first seed |
| a vote is sent before its sync | none | 0 of 300 | a case in `FaultCasesTest`, within its 4 seeds |
| a restarted node's vote is trusted | none | 0 of 300 | the membership's `RestartTest` |

The last four are the lesson. A deposed owner that can reach its replicas also hears of the new roster within a round trip, so
random faults almost never lean on the fence. An unsynced vote matters only if power goes within a millisecond or so of a decision.
Both needed a script: one keeps rosters from an owner while its data flows, and one cuts the power in the very event that decides.

## Three runs of 20,000 seeds

A few hundred seeds before each change were not enough: most of these faults showed in one seed of thousands.

| commit | failed | cause |
|---|---|---|
| 2a9dbb4 | 2 | A tombstone was dated by a clock in doubt, and a deleted row came back. See [retention](retention.md#tombstones) |
| | 1 | Nodes acted on a roster with a new member before it was on disk. A power cut then left three nodes, one dead, with no majority |
| | 2 | The check took the pause between two steps of a split for rest. It now waits for the split to end |
| | 4 | The model could not tell which of two keyless rows had expired |
| 83514a1, stopped before its end | about 1% | The release of a reserved epoch overtook its request, and every epoch waited for 10 s |
| | 2 | A failed trial of a voted-out owner was kept across a roster, and gave a wrong `23505` |
| | 1 | Cold rows expired only on a shard that had input |
| ed1931b8 | 0 | |

## Faults at query changes

A run of 25,488 seeds found three faults that runs of a few hundred before each change had missed. `PastFailuresTest` had a seed for each, until [scripts took their place](past-failures-as-scripts.md).

| seeds | what happened | cause and fix |
|---|---|---|
| 9451114 and six others. 7460210 at `b68216ba` | A node stopped. In the last, a sum was wrong | A switch of plans closes all stretches, but a stage that it has overtaken then opens one under the old plan, and went on into the new plan's epochs. A shuffle's columns follow from its source's readers, so they can change for a stage that looks unchanged. A stretch now ends with its plan |
| 9400212 | A subscription with no snapshot began at the version in which its view's columns changed, and named the old query | It reads no rows, so no shard checked that the view still exists. The gateway now does |
| 9070245 | A node that had been voted out confirmed an old catalog | It confirms by asking every shard, and it owned them all. Where the owners are no majority, it now waits for a new version, which it could not log |

The first came of two changes that were each right alone: input that waits for a whole checkpoint, and switches that overtake. It showed in about one seed in 3,600.
