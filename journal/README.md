# The journal

Each entry records one design decision as it was made: the problem, the options with their numbers, and the wrong guesses.
Its figures are of the code of that time, and [the manual](../docs/README.md) describes today's. [bugs/](bugs/README.md) has an entry for each bug, by area and cause.

The last column says what of an entry has been replaced, and where to read on.

## Foundations

| entry | subject | replaced |
|---|---|---|
| [prior-art](prior-art.md) | What Dunlin takes from earlier systems, and what it leaves | |
| [prefix-without-a-sequencer](prefix-without-a-sequencer.md) | How each version is a prefix of the inputs, with no master | |
| [input-log](input-log.md) | The log that keeps each write on three disks | |
| [levels-and-upgrades](levels-and-upgrades.md) | How today's code replays the commands of earlier releases | |
| [node-runtime](node-runtime.md) | A node's garbage collector and threads | |
| [upgrades-keep-views](upgrades-keep-views.md) | Why format 9 reads format 8's stores and rebuilds nothing | |
| [what-the-redesigns-agree-on](what-the-redesigns-agree-on.md) | The rules that runners, new stores and scans share, and the stages for 800 nodes | |
| [cases-left-out-of-the-manual](cases-left-out-of-the-manual.md) | Why rare cases left the guides, and their full text | |

## Membership and placement

| entry | subject | replaced |
|---|---|---|
| [membership](membership.md) | Paxos over rosters, and failure detection | |
| [one-number-for-fencing](one-number-for-fencing.md) | The roster's number as membership, fence and retransmission | In part, by [terms](terms.md) and [links-that-resend](links-that-resend.md) |
| [terms](terms.md) | A new roster interrupts only the shards that it changes | Its planned moves, by [shadows](shadows.md) |
| [busy-nodes](busy-nodes.md) | Not voting out a node that is only busy | |
| [paused-nodes](paused-nodes.md) | What a node may still run after it was voted out | |
| [founding-order](founding-order.md) | Why a new cluster needs an order to found | |
| [old-disks](old-disks.md) | Two replicas that come back with old disks | |
| [rosters-that-branch](rosters-that-branch.md) | Old folders that could start a second history | Its verdict that copies cannot be told, by [copied-folders](copied-folders.md) |
| [placement](placement.md) | Balancing shards and their replicas | |
| [splitting-shards](splitting-shards.md) | Splitting a shard while it runs | Its rule for when to split, by [shards-that-multiply](shards-that-multiply.md) |
| [shards-that-multiply](shards-that-multiply.md) | Only growth adds shards | |

## Network and large clusters

| entry | subject | replaced |
|---|---|---|
| [links-and-clients](links-and-clients.md) | One-way connections, and how a client picks a node | Its handling of a broken link, by [links-that-resend](links-that-resend.md) |
| [links-that-resend](links-that-resend.md) | A broken connection is repaired with no new roster | |
| [grid-or-mesh](grid-or-mesh.md) | Exchanging rows over a grid or a full mesh | |
| [stable-grid-places](stable-grid-places.md) | Keeping nodes' places in the grid through failures | |
| [parcel-names](parcel-names.md) | Counting each shard's rows once, whoever relayed them | |
| [large-clusters](large-clusters.md) | What had to change from 64 nodes to 800 | |
| [a-thousand-starts](a-thousand-starts.md) | Why live nodes were voted out among 1,000 that started, and the grace that prevents it | |
| [quiet-nodes](quiet-nodes.md) | Where a large cluster's CPU goes: pings, timers, hops and the collector | |
| [fewer-frames-and-wake-ups](fewer-frames-and-wake-ups.md) | Batching frames, replies and hand-offs, and the search for stalls | |
| [one-full-node](one-full-node.md) | Moving the shards of a node whose disk or heap is full | |
| [fewer-owners](fewer-owners.md) | A third of the nodes own shards, and the others serve clients through them | |
| [write-route](write-route.md) | Small writes share one round and one log record for each epoch | |
| [spares](spares.md) | All three replicas run the shard, and race | |
| [wide-log](wide-log.md) | A log that commits on any four of seven keepers, and the shortcuts that lose a write | |
| [late-guests](late-guests.md) | No epoch, term or result waits for a node that owns no shard | |
| [log-first](log-first.md) | Bulk writes are logged before they are routed. | |
| [takeover](takeover.md) | A spare closes a stalled owner's epochs with no roster | |
| [terms-that-outlive-owners](terms-that-outlive-owners.md) | One runtime for owners and spares, and three ways to send a hop | |
| [relays](relays.md) | One relay for each row of the grid, spares that count acknowledgments, and copies that only made queues longer | |
| [a-round-hop-by-hop](a-round-hop-by-hop.md) | Which messages a result waits for among 800 nodes, and where their time goes | |
| [bytes-between-nodes](bytes-between-nodes.md) | Where an event's 2,800 bytes go, why links use zstd, and what did not help | |
| [how-many-runners](how-many-runners.md) | Three, two or one runners among 800 nodes, what a node sends, and checkpoints that came in one burst | |
| [convoys](convoys.md) | What 800 real nodes send, and keeping the routes of one depth in one frame | |
| [compiling-on-many-nodes](compiling-on-many-nodes.md) | What the compilers do in a node's first minutes, and five ways to make them do less | |

## Failover and moves

| entry | subject | replaced |
|---|---|---|
| [local-recovery](local-recovery.md) | Recovering one shard without rolling others back | Its loading of state, by [state-tree](state-tree.md) |
| [failover-cold-or-warm](failover-cold-or-warm.md) | Failover from a checkpoint or from a standby | All, by [warm-replicas](warm-replicas.md) |
| [warm-replicas](warm-replicas.md) | Keeping a second replica's caches warm | |
| [standbys-and-eviction](standbys-and-eviction.md) | Memory for standbys, and what is evicted first | |
| [returns-and-overload](returns-and-overload.md) | Returned nodes, overloads that kept themselves going, and late corrections | |
| [sixth-hour-goals](sixth-hour-goals.md) | The sixth hour at 500,000 events/s, with five kills, a burst and half of the caches | |
| [planned-stops](planned-stops.md) | Handing shards over before a stop | How a successor takes over, by [shadows](shadows.md) |
| [shadows](shadows.md) | Moving a shard with nothing to replay | |
| [gateways-through-faults](gateways-through-faults.md) | Keeping subscribers and writers going through a failure | |
| [late-results-after-a-change-of-nodes](late-results-after-a-change-of-nodes.md) | Why results came late after a subscriber changed nodes | |
| [reads-at-a-standstill](reads-at-a-standstill.md) | Answering reads while no epoch can close | |
| [deaths-and-returns](deaths-and-returns.md) | Where a kill's 10 s went, replays with no routing term, five of nine, and closer checkpoints on five nodes | |

## Backups

| entry | subject | replaced |
|---|---|---|
| [online-backup](online-backup.md) | Backing up a running cluster, and restoring at any size | |
| [copied-folders](copied-folders.md) | Telling a copied data folder from the original | |
| [versions-that-skip](versions-that-skip.md) | Why version numbers jump at a cold start | |
| [incremental-backups](incremental-backups.md) | Backups that copy only new files, written by the nodes | |
| [rolling-upgrades](rolling-upgrades.md) | Why the level is in the roster, and how a second build tests that | |

## State and storage

| entry | subject | replaced |
|---|---|---|
| [state-layout](state-layout.md) | Packed rows on the heap | As the home of state, by [state-on-disk](state-on-disk.md) and [state-tree](state-tree.md) |
| [checkpoints-as-deltas](checkpoints-as-deltas.md) | Checkpoints as chains of deltas | Its replay and compaction, by [state-tree](state-tree.md) |
| [state-on-disk](state-on-disk.md) | A private disk tier under each container, and RocksDB against it | All, by [state-tree](state-tree.md) |
| [state-tree](state-tree.md) | State as an LSM tree of replicated files | Its copying of merges, by [who-merges](who-merges.md) |
| [tables-in-the-tree](tables-in-the-tree.md) | Tables in the tree, and expiry by a scan | Its expiry of rows, by [expiry-by-slices](expiry-by-slices.md) |
| [operators-as-caches](operators-as-caches.md) | Aggregates and ranks as caches of the tree | |
| [joins-in-the-tree](joins-in-the-tree.md) | Joins that store only their rows | |
| [blocks-and-filters](blocks-and-filters.md) | Blocks that are read in place, and one key filter for a store | |
| [who-merges](who-merges.md) | Each replica compacts its own files | |
| [cost-of-storing](cost-of-storing.md) | Where the CPU time and the disk of stored rows go, and the goals that it missed | |
| [remembered-outcomes](remembered-outcomes.md) | Remembering a write in a few bytes, where each has one row for a shard | |
| [beyond-memory](beyond-memory.md) | State of several times the memory, and the goal that it missed | |
| [true-size](true-size.md) | Long reads and expiry over six hours of history | |
| [files-beyond-the-cache](files-beyond-the-cache.md) | Files that are eight times the page cache | |
| [records-by-release](records-by-release.md) | The tags and fields that formats 4 to 9 added | |

## Retention and time

| entry | subject | replaced |
|---|---|---|
| [retention](retention.md) | Whose clock expires a row, and at which version | How rows are found and removed, by [expiry-by-slices](expiry-by-slices.md) |
| [expiry-under-load](expiry-under-load.md) | What expiry costs when as many rows leave as arrive | All, by [expiry-by-slices](expiry-by-slices.md) |
| [expiry-by-slices](expiry-by-slices.md) | One horizon for each table, windows that leave whole, and files that are dropped unread | When windows leave, by [windows-outlast-the-retention](windows-outlast-the-retention.md) |
| [cause-of-changes](cause-of-changes.md) | Telling subscribers whether a write or expiry caused a change | |
| [now-in-views](now-in-views.md) | Materialized views that read `now()` | |
| [windows-outlast-the-retention](windows-outlast-the-retention.md) | Keeping rows until their short windows have ended | |
| [refilling-the-horizons-bin](refilling-the-horizons-bin.md) | How a pre-aggregated join serves a new, longer window | |
| [views-wait-for-a-confirmed-time](views-wait-for-a-confirmed-time.md) | Why a doubtful time of views is an outage, and not a suspension | |

## Writes and transactions

| entry | subject | replaced |
|---|---|---|
| [client-ordering](client-ordering.md) | How the Java client keeps a key's writes in order | |
| [names-of-writes](names-of-writes.md) | Binding an idempotency key to one request | |
| [names-behind-a-pooler](names-behind-a-pooler.md) | Keeping that key with its client behind PgBouncer | |
| [table-shapes](table-shapes.md) | Tables with no key, added columns and large updates | Its large updates, by [staged-writes](staged-writes.md) |
| [pipelined-inserts](pipelined-inserts.md) | Saving a pipeline of `INSERT`s as one write | |
| [transactions](transactions.md) | What a transaction keeps until `COMMIT` | Its commits and definitions, by [atomic-commits](atomic-commits.md) and [definitions-in-transactions](definitions-in-transactions.md) |
| [atomic-commits](atomic-commits.md) | Commits that are atomic across shards | Its large commits, by [staged-writes](staged-writes.md) |
| [staged-writes](staged-writes.md) | Writes too large for one epoch | Their showing in parts, by [whole-versions](whole-versions.md) |
| [whole-versions](whole-versions.md) | Showing a large write in one version | |
| [whole-posts](whole-posts.md) | Saving the rows of a `POST` as one commit | |
| [definitions-in-transactions](definitions-in-transactions.md) | Rolling back `CREATE`, `DROP` and `GRANT` | Its commit in steps, by [failed-commit-keeps-earlier-steps](bugs/failed-commit-keeps-earlier-steps.md) |
| [guarded-commits](guarded-commits.md) | Commits that drop what they have copied, beside other writers | |
| [old-retries](old-retries.md) | Retries and clients of old releases get a refusal | |

## SQL

| entry | subject | replaced |
|---|---|---|
| [sql-front-end](sql-front-end.md) | Parsing and binding PostgreSQL's SQL | |
| [value-representation](value-representation.md) | How values are held and computed | |
| [text-as-codes](text-as-codes.md) | One dictionary of short texts for each process | |
| [errors-as-values](errors-as-values.md) | A failing row does not stop its view | |
| [isolated-errors](isolated-errors.md) | A failing input that spoils no group, and ends no subscription | |
| [plain-views-and-zones](plain-views-and-zones.md) | Plain views as text, and the session's time zone | The zone of a plain view, by [plain-view-ignored-its-readers-zone](bugs/plain-view-ignored-its-readers-zone.md) |
| [inner-order](inner-order.md) | Keeping the `ORDER BY` of a view or subquery | |
| [window-functions](window-functions.md) | Window functions that store their input and no results | |
| [time-as-plan-rewrites](time-as-plan-rewrites.md) | Sliding windows, sessions and time joins as rewrites of the plan | |
| [regex-groups](regex-groups.md) | Where RE2's groups differ from PostgreSQL's | |
| [catalog-queries](catalog-queries.md) | Answering tools' queries of `pg_catalog` | |
| [migrations-under-live-views](migrations-under-live-views.md) | Renames, dropped columns and wider types, with only the views that use them built again | |
| [time-precision](time-precision.md) | `timestamp(p)` as a property of columns and casts, which no expression has | |
| [more-column-types](more-column-types.md) | `char(n)`, `time`, `json` and `bytea`, with no new kind of cell | |
| [identity-columns](identity-columns.md) | Numbering rows by a counter in a hidden table | |
| [schemas](schemas.md) | A schema as a part of the name, and what `pg_dump` can be promised | |

## Plans and operators

| entry | subject | replaced |
|---|---|---|
| [shared-plan](shared-plan.md) | One plan that thousands of views share | Its builds, and how rows reach aggregates, by [paced-builds](paced-builds.md) and [rows-or-partials](rows-or-partials.md) |
| [kernels-or-generated-code](kernels-or-generated-code.md) | Vectorized kernels against generated code | |
| [rows-or-partials](rows-or-partials.md) | Sending rows or partial aggregates | |
| [scatter-once](scatter-once.md) | Fewer copies of a row in the exchange and on the way to subscribers | |
| [thresholds](thresholds.md) | Not storing the groups below a `HAVING` bound | Walks of full cells, and the limit of 64 rows: [one-row-for-each-key](one-row-for-each-key.md) |
| [filters-before-joins](filters-before-joins.md) | Filtering before a many-to-many join | |
| [as-of-joins](as-of-joins.md) | Joining a row to the one that was current at its time | |
| [indexes](indexes.md) | Lookups by columns other than the key | |
| [top-n-in-two-levels](top-n-in-two-levels.md) | Spreading a hot top-N | |
| [hot-roots](hot-roots.md) | Spreading an operator that has a hot key | |
| [storms](storms.md) | Letting other views pass a large fan-out | |

## Building and replacing views

| entry | subject | replaced |
|---|---|---|
| [paced-builds](paced-builds.md) | Backfilling a view in steps, by a logged cursor | |
| [many-views-at-once](many-views-at-once.md) | Creating thousands of views from a file | |
| [query-versions](query-versions.md) | Switching to a new query at one version | |
| [short-replaces](short-replaces.md) | Keeping and sending a changed row without its old values | |
| [last-rows](last-rows.md) | Giving subscribers a difference that fits in no heap | |
| [definitions-in-a-large-catalog](definitions-in-a-large-catalog.md) | A definition looks closely only at what it has touched | |
| [rules-as-code](rules-as-code.md) | Replaces under rules, the dbt adapter, and advisory locks | |

## Limits and overload

| entry | subject | replaced |
|---|---|---|
| [bounds-and-memory](bounds-and-memory.md) | A memory budget for state and queues | Its bound on state, by [state-tree](state-tree.md) |
| [multiplied-rows](multiplied-rows.md) | Backpressure under a view that multiplies rows | |
| [runaways](runaways.md) | Halting and suspending a join that explodes | Its bound, by [meters](meters.md) and [floods-and-rebuilds](floods-and-rebuilds.md) |
| [meters](meters.md) | Stopping costly queries by measuring them | |
| [large-corrections](large-corrections.md) | Rebuilding a view after a correction larger than memory | Its bound, and when a rebuild starts, by [floods-and-rebuilds](floods-and-rebuilds.md) |
| [floods-and-rebuilds](floods-and-rebuilds.md) | One bound on what an epoch may send, and rebuilds past it | |
| [results-of-any-size](results-of-any-size.md) | Streaming results and loads that exceed memory | |
| [contained-exceptions](contained-exceptions.md) | Which internal errors suspend a view or refuse a definition, and which stop a node | |
| [true-costs](true-costs.md) | Each view pays for its own functions | |
| [shares](shares.md) | A view that is over its owner's share stops before payments do | |
| [slow-machines](slow-machines.md) | The length of epochs with spares, which nodes are marked slow, and when spares rest | |
| [guards-against-repeated-moves](guards-against-repeated-moves.md) | What keeps hand-overs from feeding on themselves | |
| [an-owner-that-has-lost-a-round](an-owner-that-has-lost-a-round.md) | A hand-over in place of a routing term | |
| [what-a-routing-term-waits-for](what-a-routing-term-waits-for.md) | Why spares had made routing terms slow | |
| [stalls-among-800-nodes](stalls-among-800-nodes.md) | The slowest close, a snapshot of the catalog, and rests during a catch-up | |
| [memory-accounts](memory-accounts.md) | One tree counts the heap, and each user keeps its own rule | |
| [spare-time](spare-time.md) | Long work in the time that the stream leaves | |
| [cold-scans-and-drains](cold-scans-and-drains.md) | The true size again: the roofline with cold files, drains and cold starts | |

## Clients and access

| entry | subject | replaced |
|---|---|---|
| [postgres-protocol](postgres-protocol.md) | Serving PostgreSQL's wire protocol | Its saving of each statement at once, by [transactions](transactions.md) |
| [http-and-console](http-and-console.md) | The HTTP API, metrics and the console | |
| [shell-sends-each-statement-alone](shell-sends-each-statement-alone.md) | Why `dunlin sql -c` is not one transaction | |
| [credentials-and-tls](credentials-and-tls.md) | Credentials, and the choice of TLS engine | |
| [users-and-grants](users-and-grants.md) | Users, owners and grants | |
| [second-node](second-node.md) | The Java client turns to a second node when one stalls | |
| [shared-feeds](shared-feeds.md) | Filtered subscribers share one feed, and a crowd of them is paced | |
| [python-client](python-client.md) | The Python client: its watchdog, and what names a row in its copy | |
| [lookups-for-all-users](lookups-for-all-users.md) | Why an ordinary user's lookups are slower | |

## Sources and sinks

| entry | subject | replaced |
|---|---|---|
| [kafka-exactly-once](kafka-exactly-once.md) | Reading and writing each Kafka record once | |
| [kafka-lost-records-and-debezium](kafka-lost-records-and-debezium.md) | Brokers that lose records, and values that Debezium leaves out | |
| [sources-that-read-their-table](sources-that-read-their-table.md) | Records that depend on a stored row | |
| [rejected-corrections](rejected-corrections.md) | When a source may skip a bad record | |
| [debezium-checks](debezium-checks.md) | What a source checks of its connector and database | |
| [sinks-beyond-kafka](sinks-beyond-kafka.md) | Sinks to PostgreSQL and webhooks, and keys that are not unique | |
| [avro-and-registries](avro-and-registries.md) | Avro by way of JSON, a stall for a missing schema, and the keys of an Avro sink | |
| [postgresql-subscriptions](postgresql-subscriptions.md) | Following PostgreSQL by logical replication, with its transactions whole | |
| [debezium-whole-transactions](debezium-whole-transactions.md) | Finding where Debezium's transactions end | |
| [sink-targets](sink-targets.md) | Why a sink refuses views, rules and foreign keys with actions | |
| [debezium-refusals](debezium-refusals.md) | One source and one upstream table, no waiver of a failed check, and a comparison of every value | |
| [debezium-source-families](debezium-source-families.md) | Debezium's transactions across tables and partitions | |
| [history](history.md) | A sink that keeps a view's changes in a table | |

## Speed

| entry | subject | replaced |
|---|---|---|
| [fixed-costs](fixed-costs.md) | What an event and an epoch cost besides their queries | |
| [cost-of-groups](cost-of-groups.md) | Where aggregates and ranks spent their time | |
| [one-row-for-each-key](one-row-for-each-key.md) | Joins that keep only totals, counters for full windows, and why the other rows stay | |
| [cost-of-the-plan](cost-of-the-plan.md) | Matching, folding, writing behind, and why the plan still costs what it does | |
| [unlike-queries](unlike-queries.md) | What queries cost that share nothing | |
| [unlike-views](unlike-views.md) | What 3,000 views cost that share no condition, and builds under a stream of changes | |
| [waiting-in-an-epoch](waiting-in-an-epoch.md) | What a result waits for | |
| [epochs-paced-by-spare-cpu](epochs-paced-by-spare-cpu.md) | Short epochs while every node has cores to spare | |
| [background-work-after-a-checkpoint](background-work-after-a-checkpoint.md) | The slow results after each cut, idle priority and collectors | |
| [recycled-log-files](recycled-log-files.md) | Log segments that are written over old ones | |
| [whom-versions-wait-for](whom-versions-wait-for.md) | Showing the node and the step that each version waited for | |
| [single-statements](single-statements.md) | Where one statement's time goes | |
| [slowest-requests](slowest-requests.md) | Tail latency under 3,000 views | |
| [lookups](lookups.md) | Reads by key | |
| [copy-from-bytes](copy-from-bytes.md) | Parsing `COPY` data as bytes | |
| [store-the-row-fold-later](store-the-row-fold-later.md) | What one shuffle and extremes without values can gain, and why they are not in the product | |
| [conditions-without-an-index](conditions-without-an-index.md) | Cheaper filters and projections for unlike views | |
| [short-epochs-for-readers](short-epochs-for-readers.md) | Why each query waited 20 ms on an idle cluster | |
| [what-is-left-of-an-event](what-is-left-of-an-event.md) | A flat profile, and why 1.4 times is missed | |
| [cost-at-the-highest-rate](cost-at-the-highest-rate.md) | The highest rates beside the last release and Flink, and why 1.4 times is missed again | |
| [long-epochs-and-the-route](long-epochs-and-the-route.md) | What writes and epochs cost a light plan, and what long epochs now save | |
| [interfaces-and-other-loads](interfaces-and-other-loads.md) | Small gains for commits, lookups, late subscribers and unlike views, and a bound for rare checkpoints | |

## Benchmarks and their runs

| entry | subject | replaced |
|---|---|---|
| [baseline](baseline.md) | The first version that ran the whole benchmark | Its figures, by [figures-before-the-state-tree](figures-before-the-state-tree.md) |
| [figures-before-the-state-tree](figures-before-the-state-tree.md) | Figures from when state was on the heap | Its figures, by [measuring-the-state-tree](measuring-the-state-tree.md) |
| [measuring-the-state-tree](measuring-the-state-tree.md) | The state tree's first runs on separate machines | Its figures, by [figures-of-format-6](figures-of-format-6.md) |
| [figures-of-format-6](figures-of-format-6.md) | Rates, long runs, backups and Flink, before the redesigns of format 7 | Its figures, by [performance](../docs/performance.md) |
| [failovers-of-format-6](failovers-of-format-6.md) | Faults on five machines at that time | Its figures, by [performance](../docs/performance.md) |
| [figures-of-single-features](figures-of-single-features.md) | Earlier figures of interfaces, operators, backfills, hot keys, small heaps and idle nodes | In part, by [performance](../docs/performance.md) |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of format 6 cost in throughput | |
| [cost-of-the-wrong-answer-fixes](cost-of-the-wrong-answer-fixes.md) | The same for the fixes of format 7 | |
| [first-redesigns-against-the-release](first-redesigns-against-the-release.md) | The first redesigns beside the release: steady load, the sixth hour and kills | |
| [second-redesigns-against-the-release](second-redesigns-against-the-release.md) | The second redesigns beside the release: the sixth hour, steady load and single statements | |
| [last-comparisons-of-format-7](last-comparisons-of-format-7.md) | The finished code beside the release, the baseline and Flink, in every scenario and interface | |
| [last-comparisons-of-format-9](last-comparisons-of-format-9.md) | Every run behind the manual's figures for 0.9, beside 0.8, the baseline and Flink | |
| [tuning-the-peer](tuning-the-peer.md) | Tuning Flink for a fair comparison | |
| [hour-six-benchmark](hour-six-benchmark.md) | A benchmark of the steady state under retention | |
| [a-writer-for-each-node](a-writer-for-each-node.md) | A benchmark in which every node takes input | |
| [a-writer-for-each-node-on-real-machines](a-writer-for-each-node-on-real-machines.md) | That benchmark on separate machines | |
| [stalls-among-300-nodes](stalls-among-300-nodes.md) | What 300 small nodes and 30 large ones waited for | |
| [owners-and-collectors-on-real-machines](owners-and-collectors-on-real-machines.md) | A shard on every node or on every third, and G1 or ZGC, on 120 and 300 nodes | |
| [scale-of-earlier-engines](scale-of-earlier-engines.md) | Runs of 4 to 1,000 nodes that kept all state in memory | Its figures, by [eight-hundred-nodes](eight-hundred-nodes.md) |
| [eight-hundred-nodes](eight-hundred-nodes.md) | The full load on 800 nodes: false alarms, starved machines, and a start of 1,000 | |
| [last-runs-on-real-machines](last-runs-on-real-machines.md) | Checked runs on 30 and 800 nodes, with a hot root, joins, drains and kills | |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of an epoch on 800 nodes, its tail, and the limit | |
| [a-long-run-in-real-time](a-long-run-in-real-time.md) | 92 minutes with real windows, expiry and faults, whose answers are unchecked | |
| [collectors-and-longer-epochs](collectors-and-longer-epochs.md) | Options of the JVM, longer epochs, and two changes that are not merged | |
| [cost-of-the-fixes-for-format-8](cost-of-the-fixes-for-format-8.md) | The main job before and after those fixes | |
| [cost-of-the-fixes-for-format-9](cost-of-the-fixes-for-format-9.md) | The sixth hour on five nodes, beside format 8's release | |

## Testing

| entry | subject | replaced |
|---|---|---|
| [simulator](simulator.md) | The seeded simulator, and what it has caught | Its fixed seeds, by [past-failures-as-scripts](past-failures-as-scripts.md) |
| [past-failures-as-scripts](past-failures-as-scripts.md) | Scripts in place of the seeds that once failed | |
| [a-long-run-of-all-faults](a-long-run-of-all-faults.md) | 20,000 seeds with all kinds of fault | |
| [random-histories](random-histories.md) | Comparing random views and revisions with PostgreSQL | |
| [comparisons-after-the-fixes](comparisons-after-the-fixes.md) | A later run of those comparisons | |
| [chaos-checker](chaos-checker.md) | Checking real processes under faults | |
| [shared-lists-in-chaos](shared-lists-in-chaos.md) | Checking writers that race for one key | |
| [careless-cases](careless-cases.md) | Costly statements on small heaps | |
| [checks-made-strict-again](checks-made-strict-again.md) | Checks that had been loosened, and what they ask now | |
| [last-checks](last-checks.md) | The checks of the promises after a release's last fix | |
| [checks-of-the-redesigns](checks-of-the-redesigns.md) | Checks of routed writes, horizons, pre-aggregated joins and prepared commits on real nodes | |
| [checks-of-guests-indexes-and-sinks](checks-of-guests-indexes-and-sinks.md) | Checks of guests, new SQL, sinks and the rewritten hot paths against PostgreSQL | |
| [promises-checked-for-format-7](promises-checked-for-format-7.md) | The promises under faults on up to 36 real nodes, and an index read that gave rows twice | |
| [known-issues-and-seeds-for-format-7](known-issues-and-seeds-for-format-7.md) | A run of all expected failures, and of 510 simulator seeds | |
| [changed-tests-for-format-7](changed-tests-for-format-7.md) | Whether the tests that changed with format 7 are as strict as before | |
| [changed-tests-for-format-8](changed-tests-for-format-8.md) | The same for format 8 | |
| [changed-tests-after-the-redesigns](changed-tests-after-the-redesigns.md) | Whether later changes to tests are as strict, and the switches that are off by default | |
| [test-tiers](test-tiers.md) | The quick tier, and suites that run side by side | |
| [renames](renames.md) | The old names, which earlier entries use, and the new ones | |
| [migrations-in-the-simulator](migrations-in-the-simulator.md) | Migrations in the simulator | |
| [promises-checked-for-format-8](promises-checked-for-format-8.md) | The promises, checked for format 8 | |
| [types-as-keys-and-under-views](types-as-keys-and-under-views.md) | Comparing types with PostgreSQL, as keys and under views | |
| [changed-tests-for-format-9](changed-tests-for-format-9.md) | Whether the connectors' changed tests are as strict as before | |
| [changed-tests-of-the-engine-for-format-9](changed-tests-of-the-engine-for-format-9.md) | The same for the engine, and other inputs for its fixes | |
| [promises-checked-for-format-9](promises-checked-for-format-9.md) | The promises under faults aimed at witnesses, spares and late guests | |
| [changed-tests-of-the-first-stages](changed-tests-of-the-first-stages.md) | Which tests and promises became looser with spares, wide logs and late guests | |
| [promises-checked-under-takeover](promises-checked-under-takeover.md) | The promises on real nodes while leaders are paused | |
| [changed-tests-of-takeover](changed-tests-of-takeover.md) | Which tests became looser with log first and takeover | |
| [promises-checked-on-starved-machines](promises-checked-on-starved-machines.md) | The promises under lagging runners, replays, relays and lost syncs, and new operators across an upgrade | |
| [promises-checked-at-the-end-of-format-9](promises-checked-at-the-end-of-format-9.md) | The promises on the final code, with lost rounds, starved owners and isolated errors, and three faults that stay open | |
| [changed-tests-on-starved-machines](changed-tests-on-starved-machines.md) | A second look at the tests that this work changed | |
| [changed-tests-at-the-end-of-format-9](changed-tests-at-the-end-of-format-9.md) | Which of the last changes to tests were looser than needed | |
| [longer-runs](longer-runs.md) | What more seeds of each seeded test found | |
