# Storms: let the other routes pass

## The problem

Each route had its own progress, but a node closed no epoch while three were unfinished. So a join that was busy for longer than three epochs stopped all views.
`StallCasesTest` shows it: with that rule, the subscriber of another view gets no more than three versions past the storm.

## Closing more epochs (062fc07)

The bound of three is what makes epochs grow under load, so it cannot simply be raised.

| option | |
|---|---|
| a bit in the word that says "storm" | Only argued. Under load the last word that may be sent has gone before the join begins |
| **past three, close after 1.5 times the usual length** | Built. It is local, and affects only speed. The usual length is an average, so in a true overload epochs still grow until they keep up |

Five nodes of 4 cores, 300 views, 150,000 events/s, at 2ba54d0. One run each, in ms. "Off" also had no spreading.

| | untouched p99 | p99.9 | max | touched p99 | twenty cards and a merchant |
|---|---|---|---|---|---|
| `storm`, off, new processes | 249 | 530 | 713 | 292 | 338 |
| `storm`, on, new processes | 264 | 401 | 519 | 328 | 687 |
| `steady`, on, second run | 122 | 240 | 357 | 141 | |

So it did nothing for p99 there, and the great storm took twice as long. It shortened the longest waits of untouched views. I first read 264 against 122 as the storms' cost, but seconds with no
storm were as slow: a first run on new processes is much worse than a second. Later pairs are in the [figures](../docs/performance.md). The gain is certain only in the simulator. It stays because
a storm grows with history, and without it every view waits for all of one.

## Shorter turns (fd3a36c)

A turn of 16,384 rows was meant to take a millisecond. In a join it took up to 16 ms, and an event meets a worker about four times. With a great storm every 5 s, on three local nodes and a busy machine:

| turn | untouched p99 | touched p99 | great storm, p50 |
|---|---|---|---|
| 16,384 rows | 84 and 129 ms | 167 and 233 ms | 242 and 305 ms |
| **4,096** | 72 ms | 180 ms | 261 ms |

That is within the noise, and a few turns still took 15 ms. Always running the stage that has done least was only argued: at 70% load the storm would get the other 30%, and outlast the second after which writes are refused.

## Making it small

Joins hold all columns so that views can share them, and so a renamed merchant met all its payments. Now a revision that cancels in the columns read is stored and pairs with nothing.

Aggregating below the join was only argued. For cards it saves nothing, as a card's minute has about one payment. For merchants, the full set's 120 views would need three more aggregates and joins
if currency joined the key, or 48 if not, and every event would pay for them. A spread join shares the storm among all shards at no cost to the others.

## A p99 of 5 s that was no storm

One run at 150,000 events/s had a p99 of 5 s. Its seconds and its log showed the great storms passing in 0.7 s, and each long wait beginning with a roster: a node had been marked as slow, and its shards moved
away and back. With no such mark, at 220,000 events/s, untouched views had a p99 of 423 ms and the others 630. [At 280,000](../docs/performance.md) both were over a second, and the median had doubled too.
I did not find why: the storms' own work should be over long before the next begins.

Giving a stage that lags only the turns that the others leave was argued again, and not built. Great storms are 2% of a run, so they set the touched views' p99, which would pass its second.

## The switch of a replace (4762171)

It scanned both results in one turn: 1.4 s over 5 million payments, on three nodes of 2 cores. Slicing the scans alone would not have helped. The exchange was one message, and the stage's feed waited for it. So
there are also 32 rounds, and the difference has a route of its own. The longest wait is now 228 ms, but on five nodes of 4 cores, so the two do not compare well.

Building the difference as an operator beside the new version would make the switch instant. It was only argued. Whether a view is watched may not affect the plan, so every replace would pay, in memory too.

## Fresh writes during a long storm

Epochs went on past a storm, but admission counted a row until *every* view had it. So a node stopped letting writes in after about a second, and the views that do not read the join starved with the others.

| option | |
|---|---|
| count a row only until the tables have it | Only argued. A true overload of a join would then have no bound but memory |
| **treat a storm like the backlog of a failover** | Built. A node lets in nine times its bound, within the same limits on bytes, and learns nothing from those waits |

A storm is a version that has stood for 250 ms while the tables are over three epochs ahead, if this node gave it few rows and has had no overload for 30 s. The last two keep a true overload from getting the larger bound.
In `StallCasesTest`, a correction of 300,000 payments lasts 3.3 s, and a write of 5,000 rows comes every 100 ms. Without the rule 8 of 33 were saved by its end, and with it 33 of 34.

On real nodes we did not get a storm that long. `bench/neighbours/storm.py` changed a card with a million payments under nine views, on three nodes and four busy cores, at 15,000 payments a second. It took about 1.5 s, no write was refused, and the subscriber got both changes, with the rule and without.
**A rule that does not read the join still had a p99 of 549 and 422 ms meanwhile, against 164.** Without the new rule it had 550 and 401, against 178. So the goal of 1.25 times is missed there, and not for want of admission.
On a quiet machine, with three nodes of four cores at 100,000 payments a second, one such storm took 1.0 s and that p99 was 305 ms, against 59. No write was refused by then. Our time limit cut that run short before the next phase had ended.

## Why the other views still waited

We listed the rule's wait for each batch, and sampled the worker's stack in every turn that had lasted over 10 ms. There were three causes.

**Epochs grew.** Past three unfinished, each was 1.5 times the usual length, and past 32 they came twice a second. The slow finishes were then learned, so epochs stayed long after the storm.

| option | |
|---|---|
| Pace by the quickest stage | Only argued. The heavy stage of 3,000 views is just the one that needs longer epochs in an overload |
| Let a stage that lags take many epochs as one | Only argued. Its stores and its subscribers' versions go by epoch |
| **Excuse the epochs that closed behind one version** | Built, as `StormAllowance`. Only the longest single wait is excused, so an overload, in which every version is slow, soon counts again. The allowance also shrinks by a quarter of each finished version, so a backlog has to drain |

Our first version excused them even when the tables lagged too. In `StallCasesTest`, whose workers take 10 ms for any task, the short epochs then filled the workers, and writes fell behind. The tables' lag now always counts.

**Single turns took up to 130 ms.** A lane's rows were folded all at once, a root divided all its input in one call, and each operator cut its input into slices in one more. Those now go in steps: `HashedPiles`, `StagePass.intake` and `SlicedInput`.
Folding on a helper thread was only argued: the weighing of a flood needs the folded rows at once. So was folding only the last rows, which would send several times as many.

**That gained nothing by itself, since a turn could have 256 slices.** An operator's rows were counted when they came, and a slice that gave none cost 16. We had read the budget of 4,096 rows as a bound, and it was none for views that nobody follows. A slice now counts in full, and a turn ends after a millisecond of CPU.

Each row is one run of `storm.py` at 10,000 payments a second, on three nodes that shared four cores of a busy machine. It gives the rule's p99 in the last two storms, when the code was compiled.

| | in a storm, ms | just after it |
|---|---|---|
| before, at 20,000 a second | 721, 364 | 143, 159 |
| with the allowance | 280, 184 | 35, 46 |
| and folds and cuts in steps | 334, 462 | 221, 165 |
| and turns that count all slices | 98, 108 | 44, 49 |

Admission let in nine times its bound, whatever the storm's length. While one version stands still, it now goes only by memory.

### On a quiet machine

Three nodes of four cores took 100,000 payments a second, while another benchmark ran on the machine's other 18 cores. The builds ran in turn, three times each. Our time limit cut most runs short, and two of the old build's before their first storm.
No write was refused, and no subscription ended. The figures are the rule's p99, in ms.

| | no storm | the first storm, on code that is not compiled | later storms | between them |
|---|---|---|---|---|
| before | 76 | 327 | 328, 340, 419 | 55 to 62 |
| now | 74, 63, 55 | 315, 154, 149 | 80, 73, 87, 97 | 48 to 74 |

So a storm raises that p99 about 1.5 times, where it was 6 times. **The goal of 1.25 is still missed.** A storm's phase has only 100 batches, so its p99 is its longest wait.

### A key whose rows have cancelled

We sampled the stack of every task that had taken over 3 ms of CPU, on three nodes that shared four busy cores, at 10,000 payments a second. CPU time does not depend on the other programs there.

Each storm had **one turn of 48 to 85 ms** on a worker, in a join's lookup that gave no row. The busy card's payments had been spread over all shards, and its first shard still had them and their retractions, which cancel only as they are read.
The lookup went in steps, but the iterator over those passed every empty one, and so read two million rows in one call. A step that finds nothing now gives an empty batch, at which the probe ends its slice. `JoinStateTest` has that case.

| | the longest turns in that lookup, ms of CPU | the rule's p99 in the last three storms, ms | between them |
|---|---|---|---|
| before, two runs | 48 to 85 | 208, 178, 116 and 175, 163, 80 | 40 to 161 |
| now, one run | 5 | 470, 186, 255 | 187 to 298 |

The machine was far busier in the last run, so those waits show nothing either way. **We have no quiet run of this, and the goal of 1.25 times is not shown to be met.**
The same samples had a packer busy for 100 ms with the storm's one message. The rule's messages are too small to wait for it, but those of a busier route would, on a node with a single packer.

### What is left

A replace, or a new view over the storm's own join, is a barrier for all stages, so all views then wait for the storm. To hold such definitions back was only argued: a storm is known after 250 ms, and most are over in a second.
The first fold of a lane, the encoding of what was sent, and the collector still take 10 to 20 ms at a time.
