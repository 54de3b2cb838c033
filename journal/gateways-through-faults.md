# Gateways through faults

**Problem.** Under the 3,000 queries, one kill left subscribers with almost nothing for 80 s, though the new owners had loaded in 7. Half of a run's inputs could be refused.

## Why

The causes come from reading the code beside a run that showed the stall. They were mended together, so their shares are not known.

| cause | effect |
|---|---|
| Every roster stopped every feed. Each subscriber then waited for a new logged notice, and dropped what it was fetching | Eleven rosters came a few seconds apart, so a catch-up that took longer than that never ended |
| Each subscriber asked each shard for its own history, 16 versions at first | 400 subscribers, times the shards, times the pages |
| A shard answered by a pass over all the changes that it kept, of all views | Each of those questions cost the whole history, on the workers that the backlog needed too |
| Admission halved its bound for each late round, and then grew warily for 30 s | An outage took it to 2,000 rows. With results a second late, a gateway then let in 2,000 rows a second |
| A write was refused after 1 s in the queue, and one refusal turned on shedding | The backlog of an outage was treated as an overload, and came back as retries |

## Feeds

| option | |
|---|---|
| Send feed parcels again, as the plan's are | Only argued at first, and [added later](shadows.md#what-went-wrong) for the last few epochs. Shards hold them until a cut is safe, and a node that was out for longer still needs a second way |
| Fetch up to the newest version when the cluster is live again | Only argued. That also fetches the first large epochs of the backlog, which are on their way anyhow |
| **Let the feed flow on, and fetch the gap** | Built (`07e32861`). A later version on a route shows that an earlier one is lost. The gateway needs to know nothing of why |

A feed that skips does not fill the gap itself. Its subscribers leave it and catch up as any late one does, so there is one way to catch up, and it waits for a slow reader.
Their ranges go in one question for each turn of the hub. A fetch that is under way is kept. Only a snapshot whose version this node has yet to finish starts again, since the node may have been voted out when it picked that.

## Admission

A bound from the measured rate, as in TCP's BBR, would ignore a stall by itself. It was only argued: with results late for another reason it spirals down just the same, and the
present rule has been measured under overload. So that rule stays, with two changes. It halves only if rows that were let in *after* a late round are late too, and it learns nothing until the new owners have caught up.
The first change needs no roster, which matters since a pause is noticed a second after it begins. A true overload is met one round later.

A write may wait 1 s plus twice the last stall, for six times that stall. A backlog lasts T / (1 - u), so that covers loads up to about 85%.

## Planted bugs

| bug | caught by |
|---|---|
| A fresh read waits for the epoch after the last that its node has seen closed, as it did before. That close may be in the socket when a pause begins | `GatewayCasesTest`, with a pause 3 ms into an epoch |
| A subscriber stays on a feed that skips | 25 of 40 seeds |
| A stall gives writes no more time | Not by a pause that gets a roster, as the resend restarts each wait. So `GatewayCasesTest` also stalls a hub for 3 s |

## Measured

`bench --set full --scenario faults --faults kill --repeats 1 --cards 200000 --history 200000 --rate 12000 --ramp 20s`, once for each commit. Five nodes and the generator shared four cores of a busy machine,
which they saturated, and a build ran on them during part of the first run. Terms for each shard landed between the two. So this shows the end of the collapse, and is no figure for the goals.

| commit | kill: acknowledged, fresh (s) | return: acknowledged, fresh (s) | inputs refused in the whole run |
|---|---|---|---|
| `4d506f46` | 12.2, 14.2 | 42.0, 57.2 | 72%, some before any fault |
| `b776de0b` | 3.7, 6.1 | 5.7, 40.6 | 0.009%, none at the kill or its return |

What was left at a return is not the gateways': while a shard opened on the restarted, cold process, no node finished a version for 2 to 8 s.

## With every view subscribed

A shard encodes a view's changes once, for its history and for all nodes, and sends a node one section for all its views. With 3,000 subscribers at 10,000 events/s on three nodes (`bb41f9ac`), about 13% of a node's
CPU samples were in the subscribers' path, and 33% in the shared plan, which holds 6 of those 13. Our guess had been that progress reports would lead. They did not, at the five or so epochs a second of that saturated run.

So the Java client still gets a frame for each subscription and version. One frame for a connection would change its protocol. SQL and HTTP subscribers of a quiet view are woken four times a second, where they were for each epoch.
