# Each replica merges for itself, and as little as it can

## The problem

An owner merged, and the other two replicas copied the outcome. On five machines at 300,000 events/s, merging and copying took 15% of all CPU. Links carried 808 B an event, and over
1,100 at 30 million payments, since each level of merges crossed them twice. The copies came in bursts, and p99 followed them.

## Both sides

Five machines of 4 cores, 3,000 queries, full scale, answers checked, one run each. Only rows of one group share their machines.

| events/s | way | commit | p99 | CPU an event | links an event |
|---|---|---|---|---|---|
| 200,000 | copy the owner's merges, at 150 MB/s | | 841 ms, and 727 again | 49.6 µs | 890 B |
| | copy, at three times the input's rate | | 669 ms | 57 µs | |
| | each replica merges, by its own timing | `176a26ab` | 362 ms | 57.0 µs | 551 B |
| 250,000 | copy, at 150 MB/s | | 893 ms | 46.8 µs | 836 B |
| | each replica merges | `176a26ab` | 681 ms | 51.0 µs | 542 B |
| 250,000 | copy, paced | `08332dc8` | 1,098 ms | 42.7 µs | 930 B |
| | each replica merges, in aligned windows | `d879f7d3` | 244 ms | 35.9 µs | 487 B |

The last row also has [the new blocks and the key filter](blocks-and-filters.md), and other work on operators, so its gain in CPU is not from this choice. **Copying is the loser, and `08332dc8` is its last form.**

I expected copying to win, since merging costs three times the CPU and bytes seemed cheap. It lost on p99, which matters most. It stayed for a while all the same, for three reasons that no run could show:

| obstacle | answer |
|---|---|
| Replicas that merge by their own timing end with different boundaries. One that returns may then share none with the others but epoch 0, and would copy the whole shard | A merge by size takes all the deltas that start between two neighbouring multiples of a power of two, counted in epochs. Any two such windows nest or lie apart |
| Only an owner knew which stores were dropped, and which rows were its shard's | The first is the same on every shard, and the roster has the second. A node that owns no shard takes every store for live until it owns one |
| Converting format 4 needs the plan | A replica that still has such a delta copies the owner's outcome, as before |

The first plan was to number the cuts. That needs a counter that survives splits and owners, and a field in each header. Epochs are already there: a boundary's rank is the highest bit in which its delta's two ends differ,
and an aligned merge leaves that unchanged. The price is that a window holds from one to two times the fan-in, and that one which falls just short is left among far larger neighbours. So half the count is enough once a newer window has been merged.

Merges for garbage are not aligned: under a retention they have to reach from epoch 0 to about now, and the next power of two may be hours away. A replica that returns across one may copy the whole shard, which the retention bounds.

Merge steps also left the checkpoint thread. With three times as many, each save and each piece of a copy would have waited behind up to three steps.

## Merging less

I guessed that a merge without garbage would be three times as fast, and so pay for the two more replicas. It was 1.4 times as fast, and the profile was flat. On the five machines the merging thread
then took 14.7% of all CPU, for one level. Six hours have three.

So I counted what a level gains, on twelve real deltas of 30,000 events. They had 14.1 rows an event, and their merge 11.0. Nearly all of that gain came from partial sums. The table, the joins' sides, the thresholds' rows and the kept changes
were rewritten only to have fewer runs, and on two replicas of three nobody reads them.

| option | |
|---|---|
| Followers skip the first level (argued) | They would hold 200 deltas of 1,700 runs each, and a new owner would start on those. The second level then has to do the first one's folding anyway |
| A fan-in of 32 (argued) | It saves one level of three in six hours and nothing before, and doubles the runs of every store |
| Followers copy the folded stores, and merge the others (argued) | About 50 B more on the links and a third less merging. It needs equal boundaries, and a second chain through the whole protocol |
| A flag in each run that says that its owner reads it (argued) | Followers would then merge what they never read |
| **Long runs that cannot fold keep their bytes, unless this process reads them** | A store is joined when it has over 64 runs, so at every other level |

Each process counts what it spends on turning to each run, in the directory that its readers and its merges share. So there is no new field and no message. An owner joins its table, a follower does not, and a new owner
joins a segment's runs once they have cost it as much as that will. On those twelve deltas with no reads, a merge took 0.37 of the time of their encoding, where it had taken 0.71. Both are from one thread on a busy machine, so only the ratios count.

The price is a wide merge at the next level. Joining 300 runs took 112 to 130 ns a row, and joining 16 took 70.

Under a retention this helps less, since a merge from the oldest segment must join whatever has retractions, on all three replicas. At 150,000 events/s with a retention of 5 minutes, merges took 24% of all CPU.
Letting followers keep more garbage would trade that for disk, and was not tried.

## A wrong turn

For expiry, a discard was made to cover only the segments before it, with every read applying it, and a median time in each run (`d879f7d3`). Expiry gained nothing from it, since half of the bytes have no usable time, and it was taken out again.
It also showed a trap: replicas mix the deltas of two owners, so a discard that hides rows must follow from the log.
