# Filtered subscribers share one feed

## The problem

Each of 60,000 merchants wants `SUBSCRIBE dashboard WHERE merchant_id = n`. Every subscriber paired all of the view's changes for itself, tested each row, and threw nearly all away. So a node's work was subscribers times changes.
In format 8, 4,000 such subscribers made a fraud rule's results 8 to 32 s late at 30,000 payments a second.

Three smaller costs grew with the subscribers too. A waiting session woke ten times a second to look for a cancel, each user's connection had a thread that woke twice a second to check her login, and each snapshot was a scan of the view.

## Options

| option | why not, or why |
|---|---|
| An index inside the engine's `Feed`. Argued, not built | A feed has each epoch's raw rows. Large writes are netted, replaces crossed and doubtful versions held back *above* it, for each subscriber, so every storm would still cost the product. It would also run on the event loop |
| Send the conditions to the shards. Argued, not built | It would spare the nodes' links too. But each subscribe would be a logged change, and 10,000 that reconnect would be 10,000 of those |
| The plan's `PredicateIndex`. Argued, not built | It answers ranges too, but is immutable, and subscribers come and go all the time |
| One shared log, with a cursor for each subscriber. Argued, not built | No row is copied. But one version that is larger than the log would throw out every subscriber at once |
| **One whole subscription for the node, and a copy of its own rows for each subscriber. Chosen** | All that a subscription does is done once, by unchanged code. The rest is one node's business, so no protocol changes |

## How it works

A `SharedFeed` reads one ordinary subscription. A subscriber's `Selection` is the values that its `=` and `IN` allow some columns. The feed hashes those columns of each row, and copies the row to the `Tap`s with that hash.
The subscriber still tests its whole condition, so a collision or any other row too many does no harm. Two kinds of row need more:

- A row in error may lack the value. It goes to all.
- A replace lacks its old values, so it can take a row out of a selection on columns outside the key. Such a tap also gets every replace of the keys that it has been given. The feed cannot know which of those the subscriber still shows, so when they have doubled, the subscriber joins again with its true ones.

**A tap gives only whole versions.** So the feed can let go of it at any moment, and the subscriber goes on with `AFTER` its last version. That one rule serves for a reader that is too slow, for two feeds that merge, and for the doubled keys. The feed never waits for anybody.

A feed keeps up to a minute of changes, each part with an index. A crowd that resumes therefore costs a binary search for each subscriber and version. One that is further behind starts a second feed, which the rest of its crowd joins, and which retires once it has caught up.
Only the engine can judge a version that the node has not passed, or one in doubt, so such a resume begins alone.

A feed's error goes only to subscribers whose version it had reached. And a difference across several replaces at once is not given to one that has a version between them.

An idle tap is touched once in 1.5 s, for its progress row. Those are spread over time, since each is due after its own last row. A cancel now wakes its session, and one thread checks all logins.

## The wrong guess: snapshots

We first left snapshots alone, as they are already read as queries. But the merchant is only a part of the dashboard's key, so each was a scan. Of 9,000 subscribers that connected together, many got `53200`, and 17 ended with an exact copy.
The same run's client did not retry dropped logins, so not all of that is the scans'.

`SharedLookups` now lets the snapshots that differ only in their values wait for the read under way, and share the next as one `IN`. If that is too large it is halved, so a greedy one fails alone. All 9,000 then had exact copies.

A user who may not read the view's tables used to get her snapshot from all of the view's rows. She now shares the lookups too, unless a row of the view could fail: she is owed every such row, blanked, whatever her condition.

## The second wrong guess: starts

Each subscriber still began with a subscription of its own, which it held during its lookup. We took that for a small, constant cost. It passed with 9,000 on three nodes, and failed with 16,265 on five: see below.
A profile of a smaller crowd showed the event loop asking, for each waiting subscriber at each tick, whether there was room for its question. And by reading the code we found worse. After a lookup that took over 128 versions, each subscriber's own subscription was too far behind for the next to join, so each became a feed.

Now a shared lookup opens one subscription for all its sharers, and a subscriber that is far behind its snapshot resumes from there. With both, 40,000 on five nodes had exact copies. We did not try either alone.

## Measured

All runs are of `bench/neighbours/dashboards.py`. No write was refused in any.

Five nodes of four cores, alone on 32 cores, at 100,000 payments a second. These are three runs of each, in turn, *before* the starts were shared. An open-file limit of 20,000 allowed no more subscribers.

| | rule's p99 alone, ms | beside the dashboards | nodes' cores alone | beside them | exact copies |
|---|---|---|---|---|---|
| format 8, 4,000 dashboards | 53, 49, 44 | 111, 79, 91 | 3.4 to 3.8 | 9.9 to 10.3 | not reached in the time allowed |
| shared feeds, 16,265 | 43, 39, 49 | 43, 32, 31 | 2.5 to 2.6 | 2.7 to 3.1 | **6,751, 7,153, 5,067** |

The second row proves nothing about latency. The others had no first version within the script's 20 s, or ended with `72000` at their resume, so we do not know how many were subscribed.

With the nodes and their clients on four cores of a very busy machine, each row is one run. All copies were exact, and at most 10,000 reconnected.

| | payments a second | rule's p99 alone, ms | beside them | while all connect | while they reconnect | nodes' cores alone | beside them |
|---|---|---|---|---|---|---|---|
| 9,000 on three nodes, before starts were shared | 20,000 | 76 | 116 | 9,863 | 1,809 | 1.66 | 1.55 |
| 9,000 on three nodes, as a user with only the view | 10,000 | 102 | 72 | 4,160 | 2,538 | 2.11 | 2.17 |
| 11,000 on five nodes | 10,000 | 170 | 154 | 6,757 | 1,538 | 3.05 | 3.28 |

The cores include compiling, which was still falling. So the dashboards' steady cost is within the noise here.

## 40,000, and their crowd

Each protocol had a sixth of the open-file limit, so 20,000 files allowed 16,265 subscribers on five nodes. The three protocols now draw on one half together, and the same limit allows 43,000.
These runs had five nodes of four cores, alone on 32, at 100,000 payments a second, with phases of 8 s. All 40,000 copies were exact in each, and no write was refused. The last of each row subscribed as a user with only the view.

| | rule's p99 alone, ms | beside them | while all connect | while 10,000 reconnect |
|---|---|---|---|---|
| before the crowd was paced | 42, 38, 44 | 48, 51, 55 | 2,586, 1,892, 7,567 | 1,008, 1,437, 1,600 |
| with both changes below, and others | 53, 45 | 52, 53 | 1,192, 532 | 155, 131 |
| at 3f3410d6b | 46 | 56 | 640 | 155 |

We had blamed the crowd's delay on subscribers that asked for room. A profile showed *reads* doing so. Each login and each `SUBSCRIBE` confirmed the catalog by a question to every shard, and each answer made the node walk all waiting reads, and for each of those all open questions.
Confirmations are now shared once four are under way, and the count of open questions is kept. With 9,000 on three nodes and four busy cores, that alone took the rule's p99 from 4,546 to 2,350 ms while all connected, and from 2,175 to 705 while they reconnected. That is one run each.

The rest is plain work, about a millisecond for each start, on threads that outrank the shards' workers. So a `Turnstile` lets each role start 150 sessions a second for each core.
A bound on starts that run at once was only argued: a start mostly waits, so that would not bound its CPU.

| 9,000 on three nodes of one core, one run each | rule's p99 while all connect, ms | that took, s | while they reconnect | that took |
|---|---|---|---|---|
| no turnstile | 3,374 | 8.6 | 833 | 8.7 |
| with it | 946 | 20.5 | 472 | 23.9 |

So the rule gains, and the crowd waits for it. When the same nodes were told that they had two cores each, of four in all, the turnstile hardly bound and gained nothing: 4,790 and 717 ms.

## What is left

- A start with `WITHOUT SNAPSHOT`, or with a condition that has more than `=` and `IN`, is not shared. A node begins at most about 1,280 of those a second.
- A condition with no `=` or `IN` on a plain column, such as a range or an `OR`, still costs a test of every change.
- A subscriber with no `WHERE` has its own subscription. It is given all that it costs, but an idle one is still touched for each version.
- Each node still receives all of the view's changes.
- A node takes one connection for each MiB of heap. So 8,000 subscribers on it need 8 GiB, and 18,400 open files.
- The simulator does not run this code, which has threads. `SharedFeedsTest` checks each copy at each version against a scripted table, with heaps so small that taps overflow. `FilteredSubscribersTest` has the migrations, replaces, retention and failover.
