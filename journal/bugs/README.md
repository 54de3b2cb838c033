# Bugs by area and cause

Each entry tells how a bug showed, its cause, its fix and its test. The areas and causes here are model-labelled, from the titles and the first words of each cause.

| cause | meaning |
|---|---|
| missed case | a rule did not cover some case |
| order | two things raced, or came in the wrong order |
| stale state | something was forgotten, or remembered after it had changed |
| bound | work or memory had no bound, or was weighed wrongly |
| meaning | a value or another system behaved otherwise than we thought |
| identity | two things were taken for one, or one for two |
| wait | a wait never ended, or was given up too soon |
| report | the outcome was right, and what was said of it was not |
| test | the test was wrong |

| area | missed case | order | stale state | bound | meaning | identity | wait | report | test |
|---|---|---|---|---|---|---|---|---|---|
| [Membership and failover](#membership-and-failover) | 14 | 7 | 5 |  |  | 1 | 7 | 4 |  |
| [Disks](#disks) | 6 |  | 1 | 17 | 2 |  | 9 |  |  |
| [Memory and CPU](#memory-and-cpu) |  |  |  | 48 |  |  | 2 | 1 |  |
| [Writes and transactions](#writes-and-transactions) | 9 | 40 | 11 | 3 | 1 | 5 | 7 | 6 |  |
| [Repeats of writes](#repeats-of-writes) | 6 | 7 | 18 | 1 |  | 4 |  | 6 |  |
| [Queries](#queries) | 11 | 8 | 7 | 7 | 25 | 12 | 2 | 2 |  |
| [Views, builds and replaces](#views-builds-and-replaces) | 14 | 9 | 10 | 14 |  | 6 | 4 | 1 |  |
| [Retention and time](#retention-and-time) | 11 | 13 | 1 | 4 | 6 |  | 1 |  |  |
| [Subscribers](#subscribers) | 7 | 5 | 6 | 6 |  | 6 | 1 | 6 |  |
| [Clients, commands and the console](#clients-commands-and-the-console) | 13 | 6 | 9 |  | 15 | 9 | 3 | 14 |  |
| [Access](#access) | 18 | 1 | 7 | 2 |  | 3 |  | 1 |  |
| [Kafka sources](#kafka-sources) | 18 | 13 | 5 | 4 | 7 | 6 | 2 | 3 |  |
| [Debezium](#debezium) | 8 | 15 | 7 | 1 | 10 | 9 | 6 | 1 |  |
| [Following PostgreSQL](#following-postgresql) | 6 | 7 |  | 3 |  | 2 | 5 |  |  |
| [Sinks](#sinks) | 23 | 6 | 9 | 4 | 6 | 9 | 7 | 5 |  |
| [Backups and dumps](#backups-and-dumps) | 6 | 1 | 10 | 1 | 3 | 5 | 1 | 2 |  |
| [Upgrades](#upgrades) | 12 | 1 | 12 | 4 | 5 | 1 | 1 |  |  |
| [Tests](#tests) |  | 1 |  |  |  |  |  |  | 8 |

## Membership and failover

**Missed case**

- [A guest that keeps pausing never stands aside](a-pausing-guest-never-stands-aside.md)
- [An unfit node of four keeps returning](an-unfit-node-of-four-keeps-returning.md)
- [An unused disk is never found slow](an-unused-disk-is-never-found-slow.md)
- [Shards stay uneven when machines get more nodes](growth-stays-uneven.md)
- [A minority acknowledges the repeat of a commit](minority-acknowledges-a-repeat.md)
- [A minority acknowledges new writes](minority-acknowledges.md)
- [One machine voted sound nodes out](one-machine-votes-sound-nodes-out.md)
- [All replicas of a shard drift into one zone](replicas-drift-into-one-zone.md)
- [A member that has lost its vote cannot help when it is back](returned-member-has-no-vote.md)
- [Returned nodes took other seats, and running spares were moved](returned-nodes-take-other-seats.md)
- [`salvage` gives an empty cluster](salvage-gives-an-empty-cluster.md)
- [`dunlin.shards` failed on a node with no catalog](system-tables-need-a-catalog.md)
- [A founder that is left out counts as wiped](unnamed-founder-counts-as-wiped.md)
- [A joiner that never heard of its seat counts as wiped](unseated-joiner-counts-as-wiped.md)

**Order**

- [Drains are taken that can never end](drains-hang.md)
- [A host stopped when a roster removed its guest](host-writes-to-a-removed-guest.md)
- [A copy of a shard stopped its node if the next checkpoint came first](late-copy-stops-its-node.md)
- [A promotion that ended a feed's round stopped the node](promotion-ends-a-feeds-round.md)
- [`remove-node` acts as if forced, or long after it failed](remove-node-acts-as-if-forced.md)
- [A spare that began to rest left a record unsynced](resting-spare-leaves-a-record-unsynced.md)
- [A spare was promoted ahead of its own log](spare-is-promoted-ahead-of-its-log.md)

**Stale state**

- [A returning guest misses a definition](a-returning-guest-misses-a-definition.md)
- [A node that is cut off gives old definitions as current, and rows after a revoke](cut-off-node-gives-old-definitions.md)
- [Old or empty folders bring back an old roster](old-folders-bring-back-an-old-roster.md)
- [A promotion began a routing term for a round that nobody needed](promotion-begins-a-needless-routing-term.md)
- [A node that had once been out began a routing term when it was promoted](returned-node-begins-a-routing-term.md)

**Identity**

- [Empty founders make a second cluster](empty-founders-make-a-second-cluster.md)

**Wait**

- [A dead member that holds nothing blocks a restart](a-dead-member-blocks-a-restart.md)
- [The cluster falls behind after five kills](falls-behind-after-five-kills.md)
- [A new cluster never starts](founding-names-a-minority.md)
- [Hand-overs kept a replay from ending](hand-overs-keep-a-replay-from-ending.md)
- [A stuck disk or link stops all writes, and nobody is voted out](stuck-disks-and-links-stop-all-writes.md)
- [A replica that trailed stopped all writes](trailing-replica-stops-all-writes.md)
- [Two owners that froze together held a round up](two-frozen-owners-hold-a-round.md)

**Report**

- [A cold start calls live nodes down, and dead ones up](cold-start-shows-live-nodes-as-down.md)
- [A forced removal names an epoch, or fails though it has worked](kept-version-is-an-epoch.md)
- [The log says that the cluster waits for its only intact node](log-waits-for-the-intact-node.md)
- [Tables, metrics and health checks say that all is well in an outage](status-says-all-is-well-in-an-outage.md)

## Disks

**Missed case**

- [A full node is not voted out](a-full-node-is-not-voted-out.md)
- [A full node that is taken back stops deletes](a-recalled-full-node-stops-deletes.md)
- [Damage is never looked for, and a bad sector stops a node at each start](damage-is-never-looked-for.md)
- [One bad bit in `identity` keeps a node from starting](damaged-identity-needs-an-operator.md)
- [A `DELETE` with `LIKE` gets `53100` on a full disk](delete-with-like-has-no-room.md)
- [A node that owns no shard fills its disk](follower-fills-its-disk.md)

**Stale state**

- [Writes are refused for a disk that has room again](old-disk-report-refuses-writes.md)

**Bound**

- [A cold start fills a joiner's disk](cold-start-fills-a-joiner.md)
- [Copies leave the log too little room](copies-leave-the-log-no-room.md)
- [One node's death bars every delete on full disks](copies-take-the-room-of-deletes.md)
- [A large `DELETE` on a nearly full disk is saved in part](delete-with-no-room-is-saved-in-part.md)
- [Deletes on a full disk take the room that merges need](deletes-take-the-room-of-merges.md)
- [A `DROP` leaves the disks just above their reserve](drop-leaves-disks-just-above-the-reserve.md)
- [Kept changes keep a full disk full](kept-changes-fill-the-disks.md)
- [Large reads and new subscriptions fail at the disk's reserve](large-reads-fail-at-the-reserve.md)
- [The last byte of a disk stops its node](last-byte-of-a-disk-stops-its-node.md)
- [Merges, copies and deletes fill the disks, and no node starts again](merges-copies-and-deletes-fill-the-disks.md)
- [A `DROP` gives back little of a small disk](packs-outlast-a-drop.md)
- [Disks grow when merges are weighed less often](rarer-weighing-lets-disks-grow.md)
- [A full node that is taken back fills its disk](recalled-full-node-fills-its-disk.md)
- [Remembered answers fill the disks, and a `DROP` does not free them](remembered-answers-fill-the-disks.md)
- [A large write's rows spend the disk that is kept for deletes](staged-rows-spend-the-reserve.md)
- [After a start, a delete takes the room of merges](start-gives-deletes-the-room-of-merges.md)
- [A scan reads wide rows many times over](wide-rows-are-scanned-many-times.md)

**Meaning**

- [A node stopped on files that it could write but did not own](node-stops-on-files-of-another-owner.md)
- [A restart after a failed sync trusts the page cache](restart-trusts-the-page-cache.md)

**Wait**

- [A checkpoint misses its turn, and all writes stop](checkpoint-misses-its-turn.md)
- [Only part of a committed write shows, until a disk has room](committed-rows-wait-for-disk.md)
- [After a full disk, some room came back only with the next idle checkpoint](disk-room-came-back-a-minute-late.md)
- [A drain waits for copies that have no room](drain-waits-for-a-full-joiner.md)
- [A full node was recalled a minute late](full-node-is-recalled-late.md)
- [A rebuild at the disk's reserve never ends, and then bars every delete](rebuild-stalls-at-the-reserve.md)
- [A restart just after a `DROP` leaves the disks full](restart-forgets-a-drop.md)
- [A `TRUNCATE` crawls at the reserve](truncate-crawls-at-the-reserve.md)
- [A wiped owner with no room keeps a cold start from serving](wiped-owner-has-no-room.md)

## Memory and CPU

**Bound**

- [A bulk load fills the heaps of owners that lag](bulk-load-fills-owners-heaps.md)
- [A long catalog query holds up its node's other clients](catalog-query-holds-up-others.md)
- [After a large write of wide rows, all writes are refused for memory](closed-runs-fill-the-heap.md)
- [A crowd of `COPY`s fills a small heap, and one of wide rows is refused](copies-fill-the-heap.md)
- [A `SELECT` of one row stops two nodes](copies-of-one-value-stop-nodes.md)
- [A crowd of requests of under 1 MiB each stops a node](crowd-of-small-requests-stops-a-node.md)
- [Idle clients use up a node's open files](idle-clients-use-up-open-files.md)
- [Index pages push the operators out of the cache](index-pages-starve-operators.md)
- [Several `INSERT`s at once with huge defaults can fill the heap](inserts-with-huge-defaults-fill-the-heap.md)
- [One JSON value stops a node](json-value-stops-a-node.md)
- [A large `INSERT ... SELECT` ran its node out of heap](large-insert-from-a-query-stops-its-node.md)
- [A large `RETURNING` stops the node that answers](large-returning-stops-its-node.md)
- [An `UPDATE` or `DELETE` of a million rows in a transaction stops its node](large-write-in-transaction-stops-node.md)
- [One row under a `LATERAL ... LIMIT 20` view stopped one node after another](last-twenty-rows-stop-nodes.md)
- [An array was taken apart before its limit was checked](long-array-stops-nodes.md)
- [A long default makes a short `INSERT` stop its node](long-default-stops-the-node-of-an-insert.md)
- [A dozen views with long `IN` lists stop every node](long-lists-stop-every-node.md)
- [A long read stops all writes](long-read-stops-all-writes.md)
- [A long scan takes half of a small node's core](long-scan-halves-the-core.md)
- [A text within the limits stops a small node](long-text-stops-a-small-node.md)
- [Planning a long view holds up all clients](long-view-holds-up-others.md)
- [Reads that were planned together filled their node's heap](lookups-planned-together-fill-the-heap.md)
- [A query with many window frames filled the heap](many-frames-fill-the-heap.md)
- [One correction sends all shards' rows to one node, which runs out of heap](many-shards-fill-one-heap.md)
- [Many small reads stop all nodes](many-small-reads-stop-all-nodes.md)
- [An often updated wide row stopped its node](often-updated-wide-row-stops-its-node.md)
- [Pairs of small keys stall the event loop](pairs-of-small-keys-stall-the-event-loop.md)
- [Binding and planning ignored the time-out, and held up others](planning-ignores-the-time-out.md)
- [A query of no table stops its node, or blocks all its reads](query-of-no-table-has-no-meter.md)
- [Repeated writes could fill a worker](repeats-fill-a-worker.md)
- [The shares of requests add up to more than the heap](requests-together-fill-the-heap.md)
- [A `RETURNING` with many long columns ends its node](returning-many-long-columns.md)
- [Rows piled up on owners that their spares had outrun](rows-pile-up-on-lagging-owners.md)
- [Samples of long keys filled the heap](sampled-keys-fill-the-heap.md)
- [A statement's texts were counted from 16 samples](sampled-texts-are-miscounted.md)
- [A setting fills the heap](setting-fills-the-heap.md)
- [Requests, caches and the other uses together may take more than the heap](shares-add-up-to-more-than-the-heap.md)
- [A slow `CHECK`, or one cast, stops the cluster at each start](slow-check-or-cast-stops-the-cluster.md)
- [Slow expressions on a session's thread shut out all clients of its node](slow-expression-shuts-out-clients.md)
- [A view that sorted by an array held up all clients](sorted-arrays-hold-up-everyone.md)
- [Sixty subscripts of one long array stalled or stopped a node](subscripts-fill-the-heap.md)
- [Chinese text under a subscribed join runs a node out of heap](text-is-weighed-by-characters.md)
- [An update of wide rows was refused on a cold node](update-of-wide-rows-was-refused-on-a-cold-node.md)
- [A large UPDATE under a dozen views runs nodes out of heap](update-under-many-views-stops-nodes.md)
- [A view with many window frames filled the heap](view-of-many-frames-fills-the-heap.md)
- [A `COPY` of rows of 2 MB stops its node](wide-copy-stops-node.md)
- [Long values in a view stop every node](wide-rows-in-a-build-stop-nodes.md)
- [An `UPDATE`, `DELETE` or expiry of wide rows stops every node, at each start](write-of-wide-rows-stops-every-node.md)

**Wait**

- [A lone writer is refused just before a checkpoint makes room](a-lone-writer-is-refused-before-a-checkpoint.md)
- [Writes waited an idle epoch for memory that was already free](writes-waited-an-idle-epoch-for-memory.md)

**Report**

- [A query that is too large may first be told to try again](a-query-that-is-too-large-may-first-be-told-to-try-again.md)

## Writes and transactions

**Missed case**

- [`CREATE TABLE AS` succeeds with an empty table](create-table-as-is-empty.md)
- [A cursor outlives `ROLLBACK TO`, and gives rows that were never saved](cursor-outlives-rollback-to.md)
- [A delete with a revision forgot its bound](delete-forgets-its-revision.md)
- [After `DROP COLUMN`, a revision that is sent again is a duplicate key](dropped-column-makes-a-duplicate.md)
- [A fill that named its keys was not guarded](fill-by-key-is-not-guarded.md)
- [An `INSERT` of a stored row succeeds](insert-of-a-stored-row-succeeds.md)
- [A copy and a drop in one text were not guarded if the copy found no row](last-drop-of-a-text-is-unguarded.md)
- [A column that RETURNING had read was not guarded](read-by-returning-is-not-guarded.md)
- [`SET transaction_read_only TO DEFAULT` does nothing](read-only-mode-differs.md)

**Order**

- [A bound query saw other sessions' later commits](bound-query-sees-later-commits.md)
- [asyncpg's cursor missed the rows that its transaction then deleted](bound-query-sees-later-writes.md)
- [Changing a column's type wiped what others saved meanwhile](column-swap-wipes-a-racing-write.md)
- [A transaction's `DROP TABLE` drops another session's new table](commit-drops-a-newer-table.md)
- [A commit is half saved, with no fault](commit-is-half-saved-with-no-fault.md)
- [A transaction that copies a table and drops the old one loses both](copied-and-dropped-table-is-lost.md)
- [A transaction that copied its own outdated row, and dropped the table, wiped a saved write](copy-of-an-own-row-wipes-a-write.md)
- [A COMMIT that failed kept its earlier definitions](failed-commit-keeps-earlier-steps.md)
- [A request fails, and its write is saved](failed-request-has-saved-its-write.md)
- [A lone write whose `RETURNING` fails is saved](failed-returning-saves.md)
- [An `UPDATE` whose condition has a join or a subquery overdraws in a race](guarded-update-overdraws.md)
- [A small `UPDATE` that had held its rows showed in part](held-update-shows-in-part.md)
- [An `UPDATE` that held its row is told a version after later writes of it](held-update-tells-a-late-version.md)
- [An `UPDATE` with one bad row is saved in part](large-update-is-saved-in-part.md)
- [Readers see part of a large write](large-write-shows-in-parts.md)
- [The write of a client that has left lands over a newer one, after a short pause](late-write-lands-after-short-pause.md)
- [A lone `UPDATE` gets `40001` if its driver sends `Flush` before `Sync`](lone-update-conflicts-after-flush.md)
- [A transaction that moves rows loses them](moved-rows-are-lost.md)
- [A change of the retention got writes refused on guests](new-retention-refuses-writes-on-guests.md)
- [A view showed the rows of the commit that dropped or replaced it](old-view-shows-its-commits-rows.md)
- [A very large `UPDATE` or `DELETE` saves a mix of versions](paged-write-mixes-versions.md)
- [A POST of two rows shows in two versions](post-shows-in-two-versions.md)
- [A request was refused, and yet committed](refused-request-is-committed.md)
- [`INSERT ... RETURNING` gives its rows in the order of the shards](returning-comes-in-shard-order.md)
- [A computed `RETURNING` refuses some good writes](returning-refuses-good-writes.md)
- [`ROLLBACK` keeps a `GRANT`, or a view's `DROP`](rollback-keeps-a-definition.md)
- [A row on its way wipes a column that was added and set meanwhile](row-in-flight-wipes-an-added-column.md)
- [`CREATE TABLE archive AS ...; DELETE ...; COMMIT` loses the rows](rows-moved-to-a-new-table-are-lost.md)
- [A write's search takes part of a large write that began later](search-takes-part-of-a-large-write.md)
- [A small write leaves a large commit half saved](small-write-splits-a-large-commit.md)
- [A large write's rows land after its session's next transaction](staged-rows-land-after-the-next-transaction.md)
- [A large write's rows land after its session's next write](staged-rows-land-after-the-next-write.md)
- [A statement of several rows is saved in part in a race](statement-is-saved-in-part-in-a-race.md)
- [A text fails with "none of it is saved", and its `DELETE` is saved](text-fails-and-its-delete-is-saved.md)
- [A transaction outlived its new table](transaction-outlives-its-new-table.md)
- [A transaction that never commits drops tables, or makes rows expire](uncommitted-transaction-destroys-rows.md)
- [A change of type that kept the old column lost confirmed updates](update-lands-in-the-column-that-was-kept.md)
- [A write in a transaction misses a row that was acknowledged before it](write-in-transaction-misses-saved-row.md)
- [A write is refused for a row that a large write has deleted](write-is-refused-for-a-staged-row.md)
- [`CREATE TABLE AS` or a very large write uses a plain view that has been replaced](write-uses-a-replaced-plain-view.md)

**Stale state**

- [Claims of keys outlive their node, or run out](claims-of-keys-outlive-their-node-or-run-out.md)
- [A cursor `WITH HOLD` skips the rows of a `FETCH` that failed](held-cursor-skips-rows.md)
- [An `INSERT` stays half saved if its client leaves during a failover](insert-stays-half-saved-after-its-client-left.md)
- [A grant elsewhere made a transaction's own view "dropped"](own-view-is-called-dropped.md)
- [`SET default_transaction_read_only` acts on the open transaction](read-only-default-acts-at-once.md)
- [A write that was being refused is saved in part](refused-write-is-saved-in-part.md)
- [`RESTART WITH` skipped the numbers of a restart that was rolled back](restart-skips-undone-numbers.md)
- [A `SET` stayed when the statements that it came with failed](set-outlives-its-failed-request.md)
- [A transaction saves what it made from a revision that is deleted](transaction-sees-deleted-revision.md)
- [Just after `ADD COLUMN`, writes skip their trial](trial-is-skipped-after-add-column.md)
- [An undone write failed its commit after a DROP COLUMN](undone-write-fails-a-commit.md)

**Bound**

- [A large commit or statement is saved in part](large-commit-is-saved-in-part.md)
- [A `COMMIT` that changes a very long row is half saved](row-of-8-mi-characters-splits-a-commit.md)
- [A commit of under 4,096 wide rows shows in several versions](small-commit-shows-in-several-versions.md)

**Meaning**

- [An upsert rounded its key, and so replaced another row](post-rounds-nanoseconds.md)

**Identity**

- [A function's name stops the cluster](a-function-name-stops-the-cluster.md)
- [A change of type wiped a value that equalled the default](column-swap-wipes-a-default.md)
- [A deferred definition hit a newer or renamed object](deferred-definition-hits-a-newer-object.md)
- [A large write that outlasts a later one gets `40003`](long-large-write-gets-no-version.md)
- [An `INSERT` with a serial key replaced a row in a table with revisions](numbered-insert-overwrites-by-revision.md)

**Wait**

- [A `COMMIT` behind an open transaction ignored `statement_timeout`](commit-ignores-its-timeout.md)
- [A lone `UPDATE` with a costly `RETURNING` gets `40001`](costly-returning-loses-a-busy-row.md)
- [A lone `UPDATE` with a subquery gives up on a busy row](guarded-update-gives-up.md)
- [Keyed writes waited for a stalled owner, in spite of takeover](keyed-write-waits-for-a-stalled-owner.md)
- [With one slow disk, a large commit never ends](large-commit-never-ends-on-a-slow-disk.md)
- [A cut-off client's old write landed after 54 s](unacknowledged-answer-keeps-a-cut-off-client.md)
- [A write gets no answer while rosters keep changing](write-gets-no-answer-through-new-rosters.md)

**Report**

- [A pause gave a `COMMIT` the code of a cancel](commit-is-canceled-by-a-pause.md)
- [`COMMIT` reports success, and has saved nothing](commit-succeeds-with-nothing.md)
- [A fault tells a transaction that its new table was dropped](fault-calls-a-new-table-dropped.md)
- [A large write is told a later version than the one in which it shows](large-write-is-told-a-later-version.md)
- [A request succeeded without its first `INSERT`](rebinding-drops-an-earlier-insert.md)
- [A `COMMIT` fails with `40001`, and its `DELETE` is saved](refused-commit-leaves-a-tombstone.md)

## Repeats of writes

**Missed case**

- [A named write whose search has failed runs anew](failed-search-runs-anew.md)
- [A name covers only the first of the statements that are sent together](name-covers-only-the-first-statement.md)
- [A named `DELETE` that finds one row counts twice after a fault](named-search-of-one-row-counts-twice.md)
- [A repeat that had become a search was applied again](repeat-that-searches-is-applied-again.md)
- [A definition that is repeated under its name runs again](repeated-definition-runs-again.md)
- [Under `?write_id=`, another body is acknowledged and not saved](write-id-parameter-skips-the-body.md)

**Order**

- [A named `CREATE TABLE AS` is refused if its `Sync` comes late](late-sync-refuses-a-named-definition.md)
- [Two tries of a named transaction that overlap lose rows](overlapping-tries-lose-rows.md)
- [The repeat of a saved write gets `42501` after a `REVOKE`](repeat-after-revoke.md)
- [A true repeat gets `22023`, depending on how its bytes arrived](repeat-depends-on-packets.md)
- [The repeat of a saved write is refused for bad input](repeat-fails-on-newer-rows.md)
- [A named repeat gets `42P01` once a table that it read is gone](repeat-fails-to-bind.md)
- [The repeat of a saved transaction gets other values, or an error](repeat-of-a-transaction-gets-other-answers.md)

**Stale state**

- [The repeat of a saved `COPY` gets `22P04` after an `ADD COLUMN`](copy-repeat-after-add-column.md)
- [A named definition whose node dies gives `40003` to every repeat](lost-definition-stays-unknown.md)
- [A write loses its `write_id` after a `CREATE TABLE AS` in the same text](name-is-lost-after-create-table-as.md)
- [A named write that a migration has overtaken got `40001` at each repeat](named-write-keeps-its-conflict.md)
- [The repeat of an old commit returned fewer columns](old-commits-repeat-returns-other-columns.md)
- [After an upgrade, a transaction's repeat returned keys that were in no table](old-commits-repeat-returns-other-rows.md)
- [An old write that changed no row was called unsaved](old-repeat-that-changed-nothing-is-refused.md)
- [Recalled rows came in another order](recalled-rows-change-order.md)
- [A repeat returned another value after a function was replaced](repeat-calls-a-replaced-function.md)
- [After a migration, the repeat of a saved write is told that nothing was saved](repeat-is-refused-after-a-migration.md)
- [A repeat lost its first answer to a migration](repeat-loses-its-answer-to-a-migration.md)
- [The repeat of a staged write got a later version](repeat-of-a-staged-write-gets-a-later-version.md)
- [A repeat returned a new time](repeat-returns-a-new-time.md)
- [A repeat returns the values of another column](repeat-returns-another-column.md)
- [The repeat of an `INSERT` from a query returns its rows in another order](repeat-returns-another-order.md)
- [After a repeat, `last_version` is that of a later write](repeat-shows-another-writes-version.md)
- [The repeat of a named definition was told a later version](repeated-definition-gets-a-later-version.md)
- [A `write_id` is dropped in silence, and the repeat counts twice](write-id-is-dropped.md)

**Bound**

- [New names of writes are refused as too old](names-of-writes-run-out.md)

**Identity**

- [Another transaction passes for the repeat of a named one](other-transaction-passes-for-a-repeat.md)
- [A repeat gets the answer of a write that was undone](repeat-gets-the-answer-of-an-undone-write.md)
- [A repeat returned one column's value in the place of another's](repeat-swaps-its-casts.md)
- [A saved write's repeat was called another request](repeated-transaction-is-called-another.md)

**Report**

- [On full disks, each retry of a named write is called unknown](full-disks-call-a-refusal-unknown.md)
- [A late refusal says that a saved write has failed](late-refusal-hides-a-saved-copy.md)
- [The repeat of a saved write is told that nothing was saved](repeat-is-told-that-nothing-was-saved.md)
- [The repeat of a saved write was told that nothing was saved](repeat-told-that-nothing-was-saved.md)
- [A saved COPY was told of a conflict](saved-copy-is-told-of-a-conflict.md)
- [The repeat of a saved transaction gets `42P01`](unbound-transaction-says-not-saved.md)

## Queries

**Missed case**

- [Clauses after parentheses were applied after those inside](clauses-after-parentheses.md)
- [A dropped column still decides ties](dropped-column-breaks-ties.md)
- [Functions in a CHECK, and arrays of times](functions-and-arrays-first-faults.md)
- [A subquery cannot read a column that a grouped primary key decides](grouped-key-misses-a-subquery.md)
- [Good grouped statements were refused](grouped-subquery-in-a-window.md)
- [A guarded division by zero in a subquery refused its view](guarded-division-in-a-subquery.md)
- [Large reads through an index lost rows](index-reads-lost-rows.md)
- [A correlated subquery gets an internal error](negative-id-breaks-the-catalog.md)
- [A user's own schema is not searched](own-schema-is-not-searched.md)
- [`QUALIFY` did not match a grouped subquery](qualify-misses-a-grouped-subquery.md)
- [A window ignored a grouped subquery](window-ignores-a-grouped-subquery.md)

**Order**

- [DISTINCT ON lost the rows of a series](distinct-on-lost-a-series.md)
- [`ON CONFLICT DO NOTHING` keeps a later row of `VALUES` or a series](do-nothing-keeps-a-later-row.md)
- [A read by an index gives rows twice](index-read-doubles-rows.md)
- [A read through an index failed beside `DROP INDEX`, and after a kill](index-read-fails-under-a-change.md)
- [A read went through a materialized view that had lost its name](read-goes-through-a-swapped-view.md)
- [A read missed its user's new schema](read-misses-a-new-own-schema.md)
- [A read or a write got `42P01` for a name that always existed](statement-finds-no-table-during-a-swap.md)
- [A volatile function misses its statement's rows](volatile-function-misses-its-statements-rows.md)

**Stale state**

- [A collation or a declared precision was lost on the way](collation-and-precision-were-lost.md)
- [An inner ORDER BY was dropped](inner-order-was-dropped.md)
- [`INSERT ... ORDER BY ... DO NOTHING` kept the wrong row](insert-ignores-its-order.md)
- [A list parameter could not be used twice](list-parameter-cannot-be-used-twice.md)
- [`unnest` and `UNION ALL` lost their order once a table was read](series-and-unions-lost-their-order.md)
- [A materialized view loses the order of its series](view-loses-the-order-of-a-series.md)
- [A widened column's default stayed rounded](widened-default-stays-rounded.md)

**Bound**

- [`jsonb_agg(DISTINCT)` refused a large document](distinct-documents-are-too-long.md)
- [An index made a count fail with `54000`](index-fails-a-read-of-long-texts.md)
- [Keeping an order made rows too large](keeping-an-order-made-rows-too-large.md)
- [A large series was refused, and a large union was mixed](large-series-and-unions.md)
- [A `LIMIT` held a whole series](limit-holds-a-whole-series.md)
- [The parser looked ahead at every qualified name](parser-looked-ahead-at-every-dot.md)
- [A search through a series was too large](search-of-a-series-was-too-large.md)

**Meaning**

- [age() had the wrong sign in an hour that comes twice](age-in-a-repeated-hour.md)
- [An array of rounded times stops nodes](an-array-of-rounded-times-stops-nodes.md)
- [`ANY` and `IN` compared in other types than `=`](any-and-in-compared-in-other-types.md)
- [A function's argument is read in its author's zone](argument-is-read-in-the-authors-zone.md)
- [`>= ANY (ARRAY(numeric, real))` gave the other answer](array-elements-keep-their-types.md)
- [An array parameter lost its type](array-parameter-loses-its-type.md)
- [An array in `count(DISTINCT (a, b))` stops nodes, or is miscounted](arrays-in-a-distinct-row.md)
- [Case stopped at ASCII](case-stopped-at-ascii.md)
- [`ARRAY(amount, score)::numeric()` saved 123457 for 123456.78](cast-of-an-array-came-too-late.md)
- [A list parameter matched other documents](json-list-matched-other-documents.md)
- [A `json` parameter loses its text in a text column](json-parameter-loses-its-text.md)
- [`LIKE` refused every text if its pattern ended with the escape](like-refuses-a-last-escape.md)
- [`array_agg(DISTINCT)` gave values that no row had, and aggregates sorted by text](lists-sorted-by-text-and-changed-values.md)
- [`\S` in a pattern with a group gave another text, or "invalid regular expression"](pattern-with-non-space.md)
- [`to_date` lost a year's sign, and `to_char` differed in two corners](patterns-lose-a-sign-or-misplace-a-comma.md)
- [Percentiles of no values gave `{NULL,NULL}`](percentiles-of-no-rows.md)
- [A plain view ignored its reader's zone](plain-view-ignored-its-readers-zone.md)
- [`to_timestamp` skipped a digit after quoted text](quoted-patterns-skip-a-digit.md)
- [A skipped time in MSK was an hour late](skipped-time-in-msk.md)
- [Small differences from PostgreSQL in times, JSON keys and buckets](small-differences-in-times-and-json.md)
- [Rare forms of types gave other values](small-differences-of-types.md)
- [Eight small wrong answers](small-wrong-answers.md)
- [A table from `CREATE TABLE AS` rounded later writes](table-from-a-query-rounds-writes.md)
- [A table from `CREATE TABLE AS` still rounded its writes after a `UNION`](table-from-union-rounds-writes.md)
- [A variance rounded its squares](variance-rounded-its-squares.md)

**Identity**

- [A built-in function replaces a user's](built-in-function-replaces-a-users.md)
- [The catalog's function replaced an older one of a user](catalogs-function-replaces-an-older-one.md)
- [A column's schema is ignored](column-ignores-its-schema.md)
- [Equal rows mixed their series](equal-rows-mix-their-series.md)
- [A grouped subquery had to be spelled alike](grouped-subquery-had-one-spelling.md)
- [An index and a function passed for views](index-and-function-pass-for-views.md)
- [A quoted body reads what its names once meant](quoted-body-reads-what-its-names-once-meant.md)
- [A subquery that was written twice was taken for two values](repeated-subquery-is-called-wrong.md)
- [ROLLUP blanked another use of a subquery](rollup-blanked-another-subquery.md)
- [A table with the name of a catalog took no writes](table-named-like-a-catalog-takes-no-writes.md)
- [A user's object replaces the catalog's](users-object-replaces-the-catalogs.md)
- [A user's view took the place of a catalog](view-passes-for-a-catalog.md)

**Wait**

- [A read that took long to plan got `57P03`](long-planning-outlives-its-version.md)
- [A `SELECT` that works for over 60 s fails as if the cluster were down](long-query-fails-as-an-outage.md)

**Report**

- [Good statements got errors that call them wrong](good-statements-are-called-wrong.md)
- [Valid statements got the errors of a mistake](valid-sql-called-wrong.md)

## Views, builds and replaces

**Missed case**

- [A constant that can never work went live](bad-constant-went-live.md)
- [Dropping one view leaves another suspended for good](drop-strands-a-rebuild.md)
- [A table could be dropped from under a view's unused WITH](dropped-input-blocks-all-migrations.md)
- [An exception in an operator's own code stopped its node](operators-own-error-stops-its-node.md)
- [A replace beside a write went live though its `ORDER BY` failed](replace-beside-a-write-skips-its-order.md)
- [A replace changes an array's elements under its subscribers](replace-changes-an-arrays-elements-under-subscribers.md)
- [A replace was judged without its own transaction's rows](replace-is-judged-without-its-commits-rows.md)
- [A replace whose rows were errors went live](replace-of-only-errors-went-live.md)
- [Each restart replays what stopped the nodes, and stops them again](replay-stops-every-node-again.md)
- [Rules that leave a threshold stop for ever, and show as live](rules-stop-and-show-as-live.md)
- [A shadow's meter can suspend views that their owner runs well](shadow-suspends-live-views.md)
- [A filter over a top-N hid a failed group key](top-n-hides-a-failed-key.md)
- [A view loses rows, or counts them twice, when a shard splits or moves](view-loses-rows-in-split-or-move.md)
- [A widening was refused for its commit's bad row](widening-is-blamed-for-a-bad-row.md)

**Order**

- [A restarted node switches a view at another version](a-restarted-node-switches-a-view-at-another-version.md)
- [An `ALTER` that raced a view over a quoted body was not refused](alter-races-a-view-over-a-quoted-body.md)
- [A join's expired right rows met the left changes of their epoch](expired-right-rows-meet-left-changes.md)
- [A migration that failed let a NULL into a NOT NULL column](failed-migration-lets-a-null-in.md)
- [A `latest` read had a commit's new plain view, and the rows from before it](latest-read-has-definitions-without-their-rows.md)
- [Harmless definitions of others discarded a commit's backfill](others-definitions-discard-a-backfill.md)
- [A replace with rows missed a bad row that came during its backfill](replace-with-rows-misses-a-bad-row.md)
- [A view kept an old type when its commit raced a migration](view-misses-a-racing-migration.md)
- [A new view over a plain view misses a widening](view-over-a-view-misses-a-widening.md)

**Stale state**

- [After `ADD COLUMN`, the heirs of a failed node stop too](heirs-stop-after-add-column.md)
- [A join keeps a widened column's old type](join-keeps-a-columns-old-type.md)
- [A node stops on a bug in a join, after many deletes](join-stops-node-after-deletes.md)
- [A migration changed what a view or function computes](migration-changes-a-views-answer.md)
- [A view that waited for its commit took another meaning from a widening](pending-view-changes-its-meaning.md)
- [A suspended view lost its last rows when a view that it reads was built again](rebuild-costs-a-suspended-reader-its-rows.md)
- [A view that was renamed and replaced twice kept its old name](renamed-view-keeps-its-old-name.md)
- [A replace changed what a quoted body means](replace-changes-a-quoted-body.md)
- [A node that returns, or is slow, runs new writes under its old catalog](returning-node-uses-old-definitions.md)
- [A suspended view was bound again](suspended-view-was-bound-again.md)

**Bound**

- [A new view over a join with a hot key stops every node](build-over-hot-key-stops-nodes.md)
- [A correction during a build stops every node](correction-during-build-stops-nodes.md)
- [One correction or update under hundreds of views stops every node](correction-under-many-views-stops-nodes.md)
- [A view is suspended for pairs that its own filter rules out](filter-stays-above-a-left-join.md)
- [The split of an aggregate over a join's hot key floods its view, again after each rebuild](hot-key-move-floods-its-view.md)
- [A hot key of wide rows has its view built again and again, with no input](hot-key-rebuilds-a-view-for-ever.md)
- [A flooded view of a self-join with a hot key does not come back](hot-self-join-is-not-rebuilt.md)
- [A view that reads one more column of a small joined table stops every node](new-column-of-a-join-stops-nodes.md)
- [A new view that joined 60 MB on one key ran a node out of heap](new-join-on-a-hot-key-stops-nodes.md)
- [A pause of 4 s suspends a join's view if both its sides change](pause-suspends-a-two-sided-join.md)
- [A pause of 4 s suspends a view for good](pause-suspends-a-view.md)
- [A rebuild never ended if the heaps were very unequal](rebuild-never-ends-on-unequal-heaps.md)
- [The retries of a flooded build took the same steps](retries-of-a-build-take-the-same-steps.md)
- [A replace suspends the live view that it reads, for good](replace-suspends-its-input.md)
- [The move behind a threshold stops every node](threshold-move-stops-nodes.md)

**Identity**

- [A view was built over another schema's view of the same name](batched-view-reads-another-schema.md)
- [A migration in a transaction is refused for that of another table](migration-meets-an-unrelated-one.md)
- [A commit that replaced and renamed a view stopped node after node](replace-and-rename-stop-nodes.md)
- [A replace changed what a view over it means](replace-changes-what-a-view-means.md)
- [A write and two replaces gave an internal error](second-replace-with-rows-is-an-internal-error.md)
- [Shared columns of zeros gave wrong sums over a join](shared-columns-of-zeros.md)

**Wait**

- [New views starve a widening](new-views-starve-a-widening.md)
- [A rebuilt view stops all versions](rebuilt-view-stops-all-versions.md)
- [`CREATE OR REPLACE MATERIALIZED VIEW` after a pending `DROP TABLE` never ends](replace-after-drop-hangs.md)
- [A widening that only waited stopped all new views](waiting-widening-stops-new-views.md)

**Report**

- [A replace of a function and a rival definition got wrong errors](replaced-function-fails-a-rival.md)

## Retention and time

**Missed case**

- [A node that doubts the time refuses writes that use none](doubted-time-refuses-writes-with-no-time.md)
- [An event time with a precision expires early](event-time-with-a-precision-expires-early.md)
- [A longer retention takes a window away](longer-retention-takes-a-window-away.md)
- [The oldest window of a new view over a pre-aggregated join lacked rows](oldest-window-of-a-join-lacks-rows.md)
- [Groups that the planner adds leave as windows](planners-groups-leave-as-windows.md)
- [A short window wears down over an as-of join, or after a shift in a zone](short-window-wears-down-over-an-as-of-join.md)
- [A transaction sees a window that has left](transaction-sees-a-window-that-has-left.md)
- [A view lacks rows that are within the retention](view-lacks-rows-within-the-retention.md)
- [A window of a rounded time, or of a strict function, wears down](window-of-a-rounded-time-wears-down.md)
- [A window over `EXCEPT` or `INTERSECT` wears down](window-of-a-set-operation-wears-down.md)
- [A window wears down if very many rows have the time of its start](window-wears-down-under-a-crowd.md)

**Order**

- [A jump of one node's monotonic clock moves the time of all views ahead](clock-jump-moves-the-time-of-views.md)
- [On a node with a wrong clock, `now()` runs backwards, and updates are dropped](corrected-now-runs-backwards.md)
- [One run with fast clocks blinds all views that read `now()`](fast-clocks-blind-views.md)
- [A large update brings back a row that has expired](large-update-brings-back-an-expired-row.md)
- [A longer retention keeps expired rows in a view](longer-retention-keeps-expired-rows-in-a-view.md)
- [One wrong clock misdates rows, or stops the time](one-wrong-clock-misdates-rows.md)
- [One wrong clock refused good rows, or expired saved ones early](one-wrong-clock-refuses-or-expires-rows.md)
- [An automatic rebuild could set the time of views back](order-starts-the-time-anew.md)
- [A routed row behind the horizon was acknowledged and dropped](routed-row-behind-the-horizon.md)
- [A source dropped a record behind the horizon, and listed no reject](source-record-behind-the-horizon.md)
- [A cluster that stood still served views of old time zone rules](standstill-serves-old-zone-rules.md)
- [The time of views follows a slow clock after a restart](time-of-views-follows-a-slow-clock.md)
- [Two wrong clocks of five emptied a table, and brought deleted rows back](two-wrong-clocks-empty-a-table.md)

**Stale state**

- [`RESET (retention)` forgets the table's zone](reset-forgets-the-zone.md)

**Bound**

- [Expiry of wide rows stops all nodes](expiry-of-wide-rows-stops-all-nodes.md)
- [Each step of expiry reads whole runs](expiry-reads-whole-runs.md)
- [A large expiry ends a view's subscriptions](large-expiry-ends-subscriptions.md)
- [A spare reads whole runs for each step of expiry](spares-read-whole-runs-for-expiry.md)

**Meaning**

- [A default was converted in the zone of the table's author](default-in-the-authors-zone.md)
- [A source's numeric event time expires early](numeric-event-time-expires-early.md)
- [After a change of retention, a source's corrections were dropped for hours](retention-makes-later-records-lose.md)
- [A row was outside its own time window when the clocks changed](row-outside-its-window.md)
- [Rows expired hours early in a table with a named zone](rows-expire-early-in-a-zone.md)
- [Tombstones left hours early east of UTC](tombstones-leave-early-in-the-east.md)

**Wait**

- [Large writes that always overlap stop their table's expiry](overlapping-large-writes-stop-expiry.md)

## Subscribers

**Missed case**

- [`AFTER` a version just before a skip fails, or skips changes](after-fails-or-skips-next-to-a-skip.md)
- [`AFTER` skips versions in silence when their changes are not kept](after-merges-versions.md)
- [`COPY (SUBSCRIBE v)` started over on another relation after a drop](copied-subscription-starts-over.md)
- [An error in a sort column did not reach subscribers](error-in-sort-column-unseen.md)
- [One payment of zero ended the subscriptions to all alerts](failed-having-ends-all-alerts.md)
- [A slow subscriber crosses a swap of names if the old relation is then dropped](slow-subscriber-crosses-a-swap.md)
- [A version just before a skip has no `progress` row of its own](version-in-doubt-has-no-progress-row.md)

**Order**

- [A subscriber fails if it starts while its view is built again](new-subscriber-fails-during-a-rebuild.md)
- [A spare's subscribers waited for its paused host](spare-drops-an-early-feed.md)
- [A subscription skipped a version, and went on](subscription-goes-on-after-a-failed-version.md)
- [A subscription on a late guest never started](subscription-on-a-late-guest-never-starts.md)
- [`SUBSCRIBE ... WITHOUT SNAPSHOT` starts after its `DECLARE` has returned](subscription-starts-late.md)

**Stale state**

- [A subscriber cannot resume across a rebuild, or a replace with a large difference](no-resuming-across-a-rebuild.md)
- [A subscriber that resumes across a rebuild gets 72000](resume-fails-across-a-reset.md)
- [After a change of type by a new column, a resumed subscriber keeps the old values](resume-keeps-a-dropped-columns-values.md)
- [A replace of a shared or wide view, or a flood of a moving one, ends its subscriptions](shared-or-wide-replace-ends-subscriptions.md)
- [A subscriber that is behind gets `42804` without the versions before the switch](subscriber-misses-versions-before-new-columns.md)
- [`SUBSCRIBE ... WHERE` misses rows after a widening](subscribers-filter-keeps-an-old-type.md)

**Bound**

- [`AFTER` a recent read falls behind on a large relation](after-a-read-falls-behind.md)
- [A large correction ends its views' subscriptions, and suspends a table's join with itself for good](correction-ends-subscriptions.md)
- [Filtered subscribers stop all writes](filtered-subscribers-stop-all-writes.md)
- [A large version stops its subscriber's node, and nobody can resume across it](large-version-stops-subscribers-node.md)
- [A large version stopped its subscriber's node](marker-read-as-a-batch.md)
- [A correction under a large running total ends its subscriptions](running-total-ends-its-subscription.md)

**Identity**

- [A resume from before a replace got none of its versions](resume-before-a-replace-loses-versions.md)
- [After a swap of names, a subscriber resumes on the other relation](resume-crosses-a-swap-of-names.md)
- [A resume crossed a swap whose new relation was made in the same transaction](resume-crosses-to-an-uncommitted-relation.md)
- [A resume crosses to a relation that hides its own on the search path](resume-crosses-to-another-schema.md)
- [A resume fell through the search path to another relation](resume-falls-through-the-search-path.md)
- [`AFTER` resumes into another table, with a silent gap](subscriber-resumes-into-another-table.md)

**Wait**

- [A subscriber waits for ever for a version that was lost](feed-waits-for-a-lost-version.md)

**Report**

- [A subscriber was told to resume, where a row was in error](doubt-reported-as-closed.md)
- [A dropped view's subscriber is told that its query has run away](dropped-view-is-called-a-runaway.md)
- [Rows that expired at a replace reached subscribers as `delete`](expired-rows-shown-as-deleted.md)
- [Expiry reached subscribers and sinks as corrections](expiry-looks-like-a-correction.md)
- [A late resume called a delete an expiry](late-resume-calls-a-delete-an-expiry.md)
- [A late subscriber got an expiry as deletes](late-subscriber-gets-expiry-as-deletes.md)

## Clients, commands and the console

**Missed case**

- [`accept-copy` refused the command that `cluster start` had named](accept-copy-refuses-a-new-folder.md)
- [The console repeated `pg_cancel_backend` every second](console-repeats-a-cancel.md)
- [One click in the console counted twice](console-write-counts-twice.md)
- [Ctrl-C on a pipe into `dunlin sql` ran a cut statement, or saved a cut load](ctrl-c-runs-a-cut-statement.md)
- [A delete without its privilege fails the upserts that were gathered with it](denied-delete-fails-upserts.md)
- [One new node that dies during `cluster start` takes a healthy cluster down](failed-growth-stops-the-cluster.md)
- [`POST /v1/sql` answers 200 for a write that it throws away](http-answers-200-for-unsaved-write.md)
- [One unsupported value fails all rows that a `TableWriter` has gathered](java-bad-array-fails-good-rows.md)
- [A bad row of a `TableWriter` fails the rows that were gathered with it](java-bad-row-fails-others.md)
- [`?partial=merge` brings back a value of a deleted revision](merge-revives-a-deleted-value.md)
- [`cluster start` fails after a change of the password](new-password-fails-a-restart.md)
- [A piped read that began with `WITH`, a bracket or `COPY` needed a semicolon](piped-read-needs-a-semicolon.md)
- [POST refused the marks of the document null](post-refused-json-null-marks.md)

**Order**

- [A `COPY` was saved although its pipeline failed](copy-outlives-its-failed-pipeline.md)
- [`flush()` returned before a `TableWriter`'s future told of its failure](flush-returns-before-futures.md)
- [The Java client sends a batch as it is later, and not as it was at the call](java-batch-is-encoded-late.md)
- [Java's `close()` cuts off a write whose future has a time-out](java-close-cuts-off-a-write.md)
- [A `POST` checked the stand-in of a serial number](post-checks-a-stand-in-number.md)
- [`cluster start` returns while a removed node still runs](start-leaves-a-removed-node-running.md)

**Stale state**

- [The console ran an old write again, and showed old lists and cut values](console-runs-an-old-write.md)
- [The console shows a connector's old error as current](console-shows-a-connectors-old-error.md)
- [The console shows deleted rows, or another view's, as live after a migration](console-shows-old-columns-as-live.md)
- [A node that is cut off answers the Java client by its old catalog](java-client-gets-old-definitions.md)
- [A Java subscriber gets wider rows after it resumes past `ADD COLUMN`](java-subscriber-gets-wider-rows.md)
- [A Java subscriber that reconnects gets cut numbers, or cannot fail over](java-subscriber-reconnects-with-other-columns.md)
- [`client.table()` gave the old writer after `ADD COLUMN`](old-table-writer-for-ever.md)
- [A Java writer cut a key to a length that its column no longer had](old-writer-cuts-a-widened-key.md)
- [The console's Queries page shows views as live during an outage](queries-page-is-live-in-an-outage.md)

**Meaning**

- [The console showed two `json` groups as one](console-merges-json-documents.md)
- [`COPY TO` and `COPY FROM` dropped a first value's U+FEFF](copy-drops-a-leading-mark.md)
- [An event stream's client forgot its position](event-stream-forgets-its-position.md)
- [`COPY` with `HEADER` drops a row of data under `DATE_ORDER` or `DECIMAL`](header-drops-a-row-in-another-notation.md)
- [The Java client refused trailing spaces](java-client-refuses-trailing-spaces.md)
- [A Java delete cut its key](java-delete-cuts-its-key.md)
- [JSON changed arrays, bytes and the document null](json-changes-arrays-and-nulls.md)
- [Loads refused ordinary files, or saved their padding in silence](loads-mislead-about-local-files.md)
- [`-0.0` loses its sign as a parameter of `/v1/sql`](negative-zero-loses-its-sign.md)
- [Ordinary CSV files were misread over HTTP](ordinary-csv-files-misread.md)
- [An identity column broke SQLAlchemy's reflection, and arrays were listed as `text`](reflection-fails-on-new-columns.md)
- [`dunlin sql` changed text](shell-changes-text.md)
- [Stray quotes joined rows](stray-quotes-joined-rows.md)
- [`dunlin warm` makes an empty code cache, and says that it is made](warm-makes-an-empty-cache.md)
- [A zero in a JSON array lost its sign](zero-in-a-json-array-loses-its-sign.md)

**Identity**

- [A column named `_op` took the place of the operation](column-named-op.md)
- [The console says that a renamed view was dropped](console-calls-a-renamed-view-dropped.md)
- [The console followed another relation than it read](console-follows-another-relation-of-the-name.md)
- [After `DROP COLUMN`, `COPY table (columns) TO` exports other columns](copy-exports-other-columns.md)
- [`drain` and `remove-node` report an address as gone that is still a member](drain-reports-the-wrong-member-gone.md)
- [HTTP and the console cannot reach a schema](http-misses-schemas.md)
- [A Java client wrote into another cluster](java-client-moves-to-another-cluster.md)
- [A Java client's writes of one `INET` key pass each other](java-writes-of-an-address-pass-each-other.md)
- [A `POST` that leaves out a serial key overwrites a saved row](numbered-post-overwrites-a-row.md)

**Wait**

- [Hot keys made most of a Java client's rows fail](hot-keys-swamp-the-java-client.md)
- [A Java subscriber that had waited long for its first version did not fail over](java-subscriber-spends-its-deadline.md)
- [`dunlin warm` failed on a busy machine](warm-fails-on-a-busy-machine.md)

**Report**

- [A batch on a node that was out gets `08006`](batch-after-pause-gets-08006.md)
- [The console called saved writes undone](console-calls-saved-writes-undone.md)
- [The console calls a saved write undone, and an undone table done](console-mislabels-two-more-writes.md)
- [The console shows a `COMMENT` that was rolled back as done](console-shows-an-undone-comment-as-done.md)
- [The console showed writes as done that were undone](console-shows-unsaved-writes-as-done.md)
- [The example alert missed a source's first rejects](first-rejects-raise-no-alert.md)
- [`dunlin.queries` showed no cost for an index](index-shows-no-cost.md)
- [`XX000` could leave no stack trace in the log](internal-error-leaves-no-trace.md)
- [The metrics counted rows that were not saved](metrics-count-serial-numbers.md)
- [An old partial row gave `XX000`](old-partial-row-gives-internal-error.md)
- [A `POST` in parts got `504` for ever](post-in-parts-stays-unknown.md)
- [`dunlin sql` hid an error and mixed two tables' columns, and `pg_dump -Fc` failed](shell-hides-an-error-and-mixes-schemas.md)
- [`dunlin sql` succeeded when its output was lost](shell-succeeds-with-lost-output.md)
- [The console said what was not so](the-console-said-what-was-not-so.md)

## Access

**Missed case**

- [`pg_stat_activity` showed a Kafka client's private key](activity-shows-kafka-key.md)
- [A dropped user's sessions stayed, and one user could lock everybody out](barred-user-keeps-seats.md)
- [An error shows the values of a dropped column](error-shows-a-dropped-column.md)
- [Errors and counts showed rows that the user may not read](errors-show-hidden-rows.md)
- [A granted view shows the key of a row that it never held](failed-condition-shows-a-hidden-key.md)
- [A condition that can fail found the keys that a plain view leaves out](failing-condition-finds-hidden-keys.md)
- [A function was refused to all but its owner](functions-are-refused-to-other-users.md)
- [A member makes her role's view unusable](member-makes-a-roles-view-unusable.md)
- [A view's name forged lines in a node's log](name-forges-a-log-line.md)
- [An analyst reads on after her revoke, through her own function](own-function-outlives-a-revoke.md)
- [An owner needs no right on the schema](owner-needs-no-usage.md)
- [The search path stopped at a schema without `USAGE`](path-stops-at-a-schema-without-usage.md)
- [`has_table_privilege` and its like always say true](privilege-functions-always-say-yes.md)
- [`sslmode=require` ignores the authority that was given](required-tls-ignores-the-authority.md)
- [In a transaction, an error tells of a row that a materialized view leaves out](transaction-tells-of-rows-a-view-leaves-out.md)
- [A named write's `gen_random_uuid()` key follows from its name](uuid-follows-from-name.md)
- [A webhook's secret showed if the receiver echoed the request](webhook-shows-an-echoed-secret.md)
- [`pg_stat_activity` showed a webhook's URL and token](webhook-token-shows-in-activity.md)

**Order**

- [A reader made every replica log her text](reader-fills-the-log.md)

**Stale state**

- [A `COPY FROM` outlives a revoke that a new grant follows](copy-outlives-a-short-revoke.md)
- [A cursor over a replaced view outlives a revoke](cursor-outlives-a-revoke.md)
- [A new grant showed what a replace had masked](new-grant-shows-masked-rows.md)
- [A subscriber that sleeps through a revoke gets what the table held meanwhile](open-subscription-shows-revoked-past.md)
- [A user read, through her own view, what a table held while she was revoked](own-view-shows-revoked-past.md)
- [Sessions outlive a short `NOLOGIN`, and cursors a short revoke of everything](sessions-outlive-a-short-bar.md)
- [A grant of `USAGE` shows the masked past](usage-grant-shows-the-masked-past.md)

**Bound**

- [Passwords can be guessed at any rate](guesses-are-not-slowed.md)
- [Somebody with no login stopped a node, or filled its log](stranger-stops-a-node.md)

**Identity**

- [Without credentials, `DROP USER` made that user an administrator](dropped-user-becomes-administrator.md)
- [A mistyped user was an administrator](mistyped-user-was-an-administrator.md)
- [A view's owner handed a table to whoever was granted her view](owner-passes-a-table-on.md)

**Report**

- [A dropped user's connection is closed with no message](dropped-user-gets-no-message.md)

## Kafka sources

**Missed case**

- [An added column stalls a transaction that deletes a key and inserts it](added-column-stalls-a-reinsert.md)
- [Schema references stalled a source for good](avro-references-stall-a-source.md)
- [Under the default format, a bad correction left the old row](bad-correction-leaves-the-old-row.md)
- [A change of a column's type removed its source's path](change-of-type-drops-a-sources-path.md)
- [Compaction hid a sink's delete from a `json` or `avro` source](compaction-hides-a-sinks-delete.md)
- [A source passed a correction whose key could not be read](correction-with-an-unreadable-key-is-passed.md)
- [Under `upsert`, Debezium's placeholder replaced a large value](flattened-placeholder-replaces-a-value.md)
- [A misspelled field beside a path was lost](misspelled-nested-field-is-lost.md)
- [A new default stalled an unchanged producer's corrections](new-default-stalls-corrections.md)
- [Another column's path hid a renamed column's field](path-hides-a-renamed-column.md)
- [A record that left out a nullable serial column wiped it](record-wipes-a-serial-column.md)
- [A Kafka record that left a column out wiped its value](record-wipes-omitted-column.md)
- [A record that was too old could never be loaded](rejected-old-record-blocks-its-row.md)
- [A replaced column loses its path](replaced-column-loses-its-path.md)
- [An option with choices could not be unset](source-cannot-leave-sasl.md)
- [A source keeps a row that was deleted, or has aged out](source-keeps-deleted-rows.md)
- [A source that started at a time read earlier records](start-time-reads-earlier-records.md)
- [Two doublings of a topic stalled a source that was behind](two-doublings-stall-a-source.md)

**Order**

- [An altered source read a later record by its old options](altered-source-reads-by-its-old-options.md)
- [`start = 'latest'` cut a Kafka transaction in two](latest-start-cuts-a-transaction.md)
- [An old record of another partition replaces a newer one](old-record-of-another-partition-wins.md)
- [A record that waited behind an open transaction overwrote its correction](open-transaction-lets-timestamps-decide.md)
- [Records that were read again barred their keys](records-read-again-bar-their-keys.md)
- [A source lost a row whose revision was `now()`, after its tombstone](revision-of-now-loses-to-its-tombstone.md)
- [A source dropped a row that followed its tombstone](source-drops-row-after-its-tombstone.md)
- [A source guessed the order of two partitions' records in silence](source-guesses-the-order-of-two-partitions.md)
- [A source rejects a good record for a row that a large write has deleted](source-rejects-for-a-staged-row.md)
- [A topic that gains partitions leaves an old value](source-reorders-a-grown-topic.md)
- [A source wiped a column that was added during its batch](source-wipes-an-added-column.md)
- [A source wipes a value that another writer has just set](source-wipes-racing-write.md)
- [A stalled source guesses the order of two partitions](stalled-source-guesses-the-order.md)

**Stale state**

- [A restart changed which of a key's records won](new-reader-forgets-when-records-came.md)
- [A source missed deletes if its topic became compacted while it ran](newly-compacted-topic-hides-a-delete.md)
- [After a broker's restore, `start_offsets` made a source drop new records](skip-after-restore-drops-records.md)
- [A source lost a renamed column's values](source-loses-a-renamed-column.md)
- [A tombstone that was compacted away in a new partition went unnoticed](tombstone-forgotten-in-a-new-partition.md)

**Bound**

- [A broker that advertised a web server's port ran the node out of heap](broker-advertises-another-service.md)
- [Many sources with large records stopped nodes](many-sources-stop-nodes.md)
- [Placeholders, headers and wide rows took a source beyond its memory](source-memory-beyond-its-budget.md)
- [Short records for a wide table run a source's node out of heap](source-rows-outgrow-their-records.md)

**Meaning**

- [An Avro `duration` did not fit `TIME`](avro-duration-does-not-fit-time.md)
- [An Avro time was saved with an error's words](avro-saves-the-words-out-of-range.md)
- [Good Avro values were rejected or changed](good-avro-values-are-misread.md)
- [A number was read as a time of day](number-is-read-as-a-time-of-day.md)
- [Sources and loads dropped digits and offsets, above all in arrays](source-drops-offsets-and-digits-of-times.md)
- [A source stores another value than its record has](source-misreads-values.md)
- [No JSON array fitted an array column](source-rejects-json-arrays.md)

**Identity**

- [An added column with a field of its own took a dropped one's values](added-column-takes-a-dropped-field.md)
- [An added column took a dropped one's path, though records had its own field](added-column-takes-a-dropped-path.md)
- [A dropped column's path empties a later column of that name](dropped-path-empties-a-new-column.md)
- [A source misses some names that pass between columns](source-misses-a-name-that-changed-hands.md)
- [A source followed two columns' swapped names in silence](source-misses-swapped-names.md)
- [A sent text passed for a stand-in of Avro](text-passed-for-a-stand-in.md)

**Wait**

- [A source of a busy topic stood still, and showed as running](source-of-a-busy-topic-stands-still.md)
- [Sources over TLS stood still at large batches](tls-sources-hang-at-large-batches.md)

**Report**

- [A source that is held up shows `running`, with no lag](source-hides-its-lag.md)
- [A stalled source showed no error for a moment](stalled-source-shows-as-running.md)
- [A stall's advice left the table almost empty](stalls-advice-empties-the-table.md)

## Debezium

**Missed case**

- [A checked Debezium source ran on under settings that lose rows and values](debezium-checks-pass-lossy-settings.md)
- [A source runs on after a connector's earlier settings, or a brief partition](debezium-misses-what-leaves-no-trace.md)
- [Moved rows were lost if the connector sent no transaction metadata](moved-rows-are-lost-without-metadata.md)
- [A new source deleted a row that had moved to another](new-source-misses-a-rivals-past.md)
- [A second placeholder of a wave had no guard](placeholder-after-a-reject-has-no-guard.md)
- [A repeat of another database's insert brings a deleted row back](repeat-of-another-database-brings-a-row-back.md)
- [A second Debezium snapshot left deleted rows in the table](second-snapshot-keeps-deleted-rows.md)
- [A Debezium truncate deleted other sources' rows, or left its own](truncate-deletes-too-much-or-nothing.md)

**Order**

- [A change of key showed both rows](change-of-key-shows-both-rows.md)
- [A comparison of rows ends before the events that it should judge have come](comparison-outruns-the-connector.md)
- [Debezium missed a column that was filled just before Dunlin got it](debezium-misses-a-column-added-there-first.md)
- [A source misses what happened between Debezium's snapshot and its creation](debezium-misses-an-earlier-change.md)
- [Versions hold parts of a Debezium transaction](debezium-tears-transactions.md)
- [Debezium's transactions show in parts across tables and partitions](debezium-tears-two-tables.md)
- [Rows that moved between two sources were lost when a batch was full](full-batch-loses-moved-rows.md)
- [A row that moved to another source with a lower revision kept its old values](moved-row-keeps-its-old-revision.md)
- [A row that moved between two sources took the deleted row's large value](moved-row-takes-the-old-rows-value.md)
- [A new source's row lost to a lower revision](new-source-yields-to-a-lower-revision.md)
- [A new source's row lost to an event that nobody had read](new-source-yields-to-an-unread-event.md)
- [A row that moved between two sources of one table was lost](row-moved-between-two-sources-is-lost.md)
- [A second source replays old deletes over newer rows](second-source-replays-an-old-delete.md)
- [Two tables that follow one topic got a transaction in different versions](two-tables-of-one-topic-are-torn.md)
- [A change of key lost its large value to another source's row](withdrawn-row-takes-a-moved-value.md)

**Stale state**

- [A row whose key changed lost its large values, or got another row's](changed-key-loses-or-swaps-values.md)
- [A comparison took a second source's rows for left over](comparison-meets-a-second-source.md)
- [A placeholder took a value that the database had since changed](placeholder-takes-an-outdated-value.md)
- [After a delete, a killed connector's repeats show](repeats-after-a-tombstone.md)
- [A restart passed a second snapshot, and a first one of two tables was taken for a second](second-snapshot-is-misjudged.md)
- [A skip hid that Kafka had lost another source's records](skip-hides-a-rivals-lost-records.md)
- [A source waited for a delete that another had saved](source-waits-for-a-saved-delete.md)

**Bound**

- [Busy sources tear each other's transactions](sources-tear-each-others-transactions.md)

**Meaning**

- [A Debezium delete with no schema loses to its own row](debezium-delete-has-a-default-for-a-revision.md)
- [The example's connector broke the database's own writes, and held its WAL](debezium-example-harms-the-database.md)
- [A column that Debezium never sends was NULL, with no sign](debezium-leaves-a-column-null.md)
- [Debezium saves other values if a column has another type here](debezium-misreads-bits-and-documents.md)
- [Domains and arrays pass Debezium's check of types](debezium-misreads-domains-and-arrays.md)
- [A row with a `NOT NULL` point stays after its delete](debezium-takes-a-blank-shape-for-a-value.md)
- [A true zero hides that a deleted row is the older of two with one key](debezium-takes-a-true-zero-for-a-filler.md)
- [A Debezium update wiped a large array that it did not touch](debezium-wipes-large-arrays.md)
- [Debezium with no schemas stored 1975 as the year 7308](micros-pass-for-millis.md)
- [A birthday in early 1970 became a date in 2090](microseconds-of-1970-pass-for-millis.md)

**Identity**

- [A Debezium delete took the wrong row, or none](debezium-deletes-the-wrong-row.md)
- [A key that was deleted and inserted again was missing under Debezium](debezium-drops-a-reused-key.md)
- [A row stays if its transaction created, rewrote and deleted it](debezium-rejects-a-true-delete.md)
- [Sources that guessed their tables from their topics tore transactions](guessed-table-tears-transactions.md)
- [A table's namesake in another schema stalled sources](namesake-in-another-schema-stalls-sources.md)
- [A topic with two tables' events lost a row](one-topic-with-two-tables-loses-a-row.md)
- [A connector's renamed topics tore its transactions](renamed-topics-tear-transactions.md)
- [A second source of a topic tore the first one's transactions](second-source-of-a-topic-tears-transactions.md)
- [Topics that were named only by their tables tore transactions](topics-named-after-tables-tear-transactions.md)

**Wait**

- [A partitioned table's rows are never compared](accepted-table-is-never-compared.md)
- [A Debezium source crawled once it went on alone](debezium-source-crawls-once-it-goes-on-alone.md)
- [Two live sources with no metadata are slower than they were](live-rivals-reconnect-for-each-batch.md)
- [A killed connector's repeats stall its source](repeats-outgrow-a-readers-memory.md)
- [A table's second source crawled](second-source-crawls.md)
- [A source waited for another connector's, which never logged its table](source-waits-for-one-that-never-learns.md)

**Report**

- [A Debezium source showed `running` while its table was wrong or frozen](debezium-source-runs-on-while-wrong.md)

## Following PostgreSQL

**Missed case**

- [Clients can write to a subscription's tables](clients-write-to-a-subscribed-table.md)
- [A subscription keeps truncated rows, or an old label](subscription-misses-a-truncate-or-a-rename.md)
- [A reload through `SET UNLOGGED` lost its rows](subscription-misses-an-unlogged-reload.md)
- [A subscription refused arrays](subscription-refuses-arrays.md)
- [A subscription skipped the changes of a table that was a partition for a while](subscription-skips-an-attached-table.md)
- [`transaction_timeout` keeps a subscription's copy from ending](transaction-timeout-stops-the-copy.md)

**Order**

- [A refresh that was cut short left a slot](failed-refresh-leaves-a-slot.md)
- [A subscription's first copy deleted a saved row](first-copy-deletes-a-saved-row.md)
- [Of two racing `CREATE SUBSCRIPTION`s, the loser dropped the winner's slot](racing-create-drops-the-slot.md)
- [A repeated `CREATE SUBSCRIPTION` relied on a frozen node's draft slot](repeat-relies-on-a-frozen-draft.md)
- [A retention deleted a subscription's rows](retention-deletes-subscribed-rows.md)
- [A subscription committed half of a transaction](subscription-commits-half-a-transaction.md)
- [A statement that was never logged left its slot behind](unlogged-statement-leaves-a-slot.md)

**Bound**

- [An ordinary `DELETE` stalled a subscription for good](delete-stalls-a-subscription.md)
- [One huge value in a followed database stopped node after node](huge-value-of-a-subscription-stops-nodes.md)
- [An `UPDATE` beside large values stalled a subscription for good](update-of-wide-rows-stalls-a-subscription.md)

**Identity**

- [Harmless statements stalled a subscription](harmless-statements-stall-a-subscription.md)
- [A subscription misses a restore of its database](subscription-misses-a-restore.md)

**Wait**

- [A busy table hid a dropped partition from its subscription](busy-table-hides-a-dropped-partition.md)
- [A table that was truncated often froze its subscription](frequent-truncates-freeze-a-subscription.md)
- [A silent connection hung a subscription that showed as running](silent-link-hangs-a-subscription.md)
- [A subscription committed each update beside a large value by itself](subscription-commits-wide-updates-one-by-one.md)
- [A subscription hung the database's commits](subscription-hangs-the-databases-commits.md)

## Sinks

**Missed case**

- [An accepted gap at an oversized record covered later changes](accepted-gap-covers-later-changes.md)
- [A change of type stalled an idle sink if the column had a NULL](change-of-type-stalls-a-sink-at-nulls.md)
- [A consumer of uncommitted records kept the rows of a snapshot that failed](failed-snapshot-stays-with-uncommitted-readers.md)
- [An idle sink stalled at a change of type that kept the old column](idle-sink-stalls-at-a-change-of-type.md)
- [A sink of alerts went on by itself after Kafka had lost its records](lost-records-of-alerts-are-skipped.md)
- [A refill cascaded to partitions and to hidden rows](refill-cascades-beside-its-partition.md)
- [Renaming a column of a sink's `key` stalled it](renamed-key-column-stalls-a-sink.md)
- [A sink ran on though PostgreSQL had skipped a write, or a swap had wiped a column](sink-misses-a-skipped-write.md)
- [No sink worked on a broker that allows only short transactions](sink-needs-long-transactions.md)
- [A sink that keeps a copy skips versions at a new snapshot](sink-of-a-copy-skips-versions.md)
- [A Kafka sink of alerts skipped changes at most kinds of new snapshot](sink-of-alerts-skips-changes-at-a-snapshot.md)
- [A sink's refill deleted other tables' rows](sink-refill-deletes-referring-rows.md)
- [A sink of alerts skipped changes if its columns changed while it was behind](sink-skips-changes-across-new-columns.md)
- [A sink of alerts skipped changes after a long stall](sink-skips-changes-after-a-long-stall.md)
- [A sink of alerts skipped the version in which its view got other columns](sink-skips-the-version-of-a-replace.md)
- [A row that a trigger refused stalled a sink after it was right](sink-stays-stalled-after-a-trigger.md)
- [A sink that wrote through a view did not see the table under it](sink-through-a-view-loses-rows.md)
- [A sink's update cascaded to other rows](sink-update-cascades-to-other-rows.md)
- [A swap fired a trigger that deleted referring rows](swap-fires-a-delete-trigger.md)
- [A swap stalls a sink whose table refers to itself under row security](swap-stalls-under-row-security.md)
- [Tables that refer to each other stalled a sink](tables-that-refer-to-each-other-stall.md)
- [A trigger changed a sink's values, and the sink ran on](trigger-changes-a-sinks-values.md)
- [A sink's update cascades within its table](update-cascades-within-the-table.md)

**Order**

- [The first snapshot of a tree stalled](first-snapshot-of-a-tree-stalls.md)
- [A Kafka sink's new snapshot deleted every row at its consumer](new-snapshot-deletes-live-keys.md)
- [A sink's refill loses rows of a table that refers to itself](refill-loses-rows-that-refer-to-their-table.md)
- [A refill missed a row that another transaction had just updated](refill-misses-a-row-that-moved.md)
- [A `CREATE SINK` that was rolled back stopped another sink](rolled-back-sink-stops-another.md)
- [Two writers recorded a history's first snapshot twice](two-writers-record-the-first-snapshot-twice.md)

**Stale state**

- [After a widening, an Avro sink writes a decimal that its schema does not allow](avro-sink-outgrows-its-schema.md)
- [A sink's backlog had stale values after a change of type](backlog-has-stale-values-after-a-change-of-type.md)
- [A Kafka sink repeated its versions after its group was deleted](kafka-sink-repeats-without-its-group.md)
- [A sink ignored `ADD COLUMN`](sink-ignores-added-column.md)
- [A sink's keys changed partitions](sink-keys-change-partitions.md)
- [A sink did not notice that its table was emptied](sink-misses-an-emptied-table.md)
- [A sink did not notice that Kafka had lost its records](sink-misses-lost-records.md)
- [A webhook's receiver kept a lost history](webhook-keeps-a-lost-history.md)
- [A webhook never got an added column's values](webhook-misses-an-added-column.md)

**Bound**

- [A large version stalled a sink though no row was at stake](large-version-stalls-a-keyed-sink.md)
- [A large version stalls a webhook that limits its requests' size](large-version-stalls-a-webhook.md)
- [A Kafka sink with many keys stalled for good at a new snapshot](sink-with-many-keys-stalls.md)
- [Many sinks, or one with many keys, stopped their node](sinks-fill-the-heap.md)

**Meaning**

- [A refill missed a float's last digits](refill-misses-a-floats-last-digits.md)
- [A sink's table rounded values](sink-rounds-after-a-replace.md)
- [A sink stalled at a domain, or an updatable view](sink-stalls-at-a-domain-or-a-view.md)
- [The check for rounding stalled sinks whose values fit](sink-stalls-at-values-that-fit.md)
- [A sink shifted times by its node's zone](sink-writes-times-in-its-nodes-zone.md)
- [A webhook that answered 204 with a length got the same request for ever](webhook-repeats-after-a-204.md)

**Identity**

- [A sink sent a wrong value after a column's name was reused twice](name-reused-twice-changes-a-sent-row.md)
- [A new sink deleted the rows of a table that it never filled](new-sink-deletes-a-users-table.md)
- [A pooler in transaction mode breaks a sink's statements](pooler-breaks-a-sinks-statements.md)
- [A sink changed a row that only compared equal](sink-changes-a-row-that-only-compares-equal.md)
- [A sink to PostgreSQL deletes a row that is only equal](sink-deletes-an-equal-row.md)
- [A sink kept a dropped column's values](sink-keeps-a-dropped-columns-values.md)
- [A sink reset a column that it had never written](sink-resets-another-column-after-a-reload.md)
- [Two rows of a view shared one key in a sink's topic](sink-rows-share-a-key.md)
- [A sink's backlog had NULL in a column whose type had been changed](sink-sends-nulls-after-a-change-of-type.md)

**Wait**

- [A Kafka sink could not be paused while its brokers were down](kafka-sink-cannot-be-paused-in-an-outage.md)
- [A sink stayed stalled after a broker was killed, even if it was created again](sink-hangs-after-a-broker-is-killed.md)
- [A sink never passed a gap that lay far after its position](sink-never-reaches-a-distant-gap.md)
- [A sink stayed stalled at changes that it could never read](sink-stalls-at-old-changes.md)
- [A sink stayed stalled after its oversized row was deleted](sink-stays-stalled-after-a-large-row.md)
- [A webhook got one version in each request for good after a 413](webhook-crawls-after-a-413.md)
- [A webhook's backlog started over at each failure after a migration](webhook-never-catches-up-after-a-migration.md)

**Report**

- [A blocked subscription or Kafka sink showed as running](blocked-connector-shows-as-running.md)
- [A sink that stalled at an oversized record did not say how to go on](oversized-record-gives-no-advice.md)
- [Replaces in a row stalled a healthy webhook](second-replace-stalls-a-healthy-sink.md)
- [`dunlin_sinks` said version 0 beside a later version's rows](stalled-sink-says-version-zero.md)
- [A sink that waited showed as running, and one to PostgreSQL waited ten minutes](waiting-sink-shows-as-running.md)

## Backups and dumps

**Missed case**

- [A backup ended at a conflict of S3](backup-ends-at-a-conflict-of-s3.md)
- [A dump gives everything one owner](dump-has-one-owner.md)
- [A dump left out functions and grants](dump-leaves-out-functions-and-grants.md)
- [A dump of rows failed at an index](dump-of-rows-fails-at-an-index.md)
- [A backup that was older than its retention restored to an empty table](restore-expires-its-rows.md)
- [A restore of a backup of format 7 skipped what the upgrade does](restore-skips-the-upgrade.md)

**Order**

- [A cluster from copies of running folders has part of a write](running-copies-split-a-write.md)

**Stale state**

- [The dump of a view did not load after its input had changed](dump-of-a-changed-view-does-not-load.md)
- [A restore that was cut off while views were built could not be run again](interrupted-restore-cannot-be-repeated.md)
- [After a restore, the repeat of a refused write was told that it may be saved](restore-changes-a-repeats-answer.md)
- [A restore dropped the guard on the idempotency keys of format 4](restore-forgets-keys-of-format-4.md)
- [A restore forgets the horizon](restore-forgets-the-horizon.md)
- [A local cluster does not start from its backup after a drain](restore-skips-a-drained-node.md)
- [A restored key of format 7 got a wrong answer](restored-old-key-gets-a-wrong-answer.md)
- [A restored repeat lost its count](restored-repeat-loses-its-count.md)
- [A restored repeat returned NULLs](restored-repeat-returns-nulls.md)
- [A restored repeat that called a function got `40003`](restored-repeat-with-a-function-is-doubted.md)

**Bound**

- [A backup stops every node](backup-stops-every-node.md)

**Meaning**

- [A dump has SQL that PostgreSQL lacks](dump-has-sql-that-postgres-lacks.md)
- [`pg_dump` succeeded, and wrote definitions that meant something else](dump-means-something-else.md)
- [A dump of a schema failed, and others did not load](schema-dump-fails.md)

**Identity**

- [A subscriber resumes into another history after a restore](a-subscriber-resumes-into-another-history.md)
- [After a restore, a Java client's rows go to another table](restore-redirects-a-java-writer.md)
- [After a restore, a removed node stops every `cluster start`](restore-revives-a-removed-node.md)
- [A restored cluster loses new rows to checkpoints from before the restore](restored-checkpoints-replace-new-rows.md)
- [A restored webhook's versions were below its receiver's](restored-sink-is-behind-its-destination.md)

**Wait**

- [A large cluster's backup ended at a short fault of S3](backup-ends-at-a-short-fault-of-s3.md)

**Report**

- [An answer of S3 that breaks off passes for an empty file](cut-answer-passes-for-an-empty-file.md)
- [A restore said that a paused sink goes on](restore-says-a-sink-goes-on.md)

## Upgrades

**Missed case**

- [An upgrade replayed commits with the new release's functions](commit-replayed-with-new-functions.md)
- [Expiry stalls an idle sink at an upgrade](expiry-stalls-a-sink-at-an-upgrade.md)
- [`salvage` leaves a folder marked as an older format](salvage-leaves-an-old-format-mark.md)
- [The upgrade stalled a sink whose user may not create temporary tables](sink-refill-needs-temporary-tables.md)
- [A start served the tables that the last upgrade had mixed up](start-serves-mixed-tables.md)
- [A node skipped a logged write that it could not read](unreadable-write-is-skipped.md)
- [An upgrade cost a view that worked, and a suspended view's last rows](upgrade-costs-a-view-or-its-last-rows.md)
- [A sink of alerts missed a row that came and went during an upgrade's rebuild](upgrade-skips-a-brief-row.md)
- [The upgrade stalled sinks of views that had no snapshots](upgrade-stalls-sinks.md)
- [The upgrade stops a Debezium source whose types do not fit](upgrade-stops-a-source-with-a-widened-real.md)
- [The upgrade removed a leftover view that others read](upgrade-strands-the-readers-of-a-leftover.md)
- [An upgraded Debezium source was never checked](upgraded-debezium-source-is-never-checked.md)

**Order**

- [A node's first start after an upgrade failed now and then](first-start-fails-now-and-then.md)

**Stale state**

- [A name from format 4 counted twice once it was forgotten](forgotten-old-name-counts-twice.md)
- [A name from format 4 counted twice after two upgrades](name-counts-twice-after-two-upgrades.md)
- [An old `CHECK` keeps a mistake of its binder, and an old default mixed two zones](old-checks-keep-their-meaning.md)
- [Names from format 4 lost another write, or counted a retry twice](old-names-lose-or-double-writes.md)
- [A `POST` with bad lines counted twice after an upgrade from format 4](old-post-with-bad-lines-counts-twice.md)
- [A transaction whose name `89464723` dropped counts twice](old-savepoint-drops-its-name.md)
- [An upgrade forgot that records had filled an added column](upgrade-forgets-a-fed-column.md)
- [An upgrade forgot a named definition](upgrade-forgets-a-named-definition.md)
- [After an upgrade, the next restart forgot all kept changes](upgrade-forgets-changes.md)
- [An upgrade refuses a retry, or a resume](upgrade-refuses-a-retry-or-a-resume.md)
- [A user who was dropped before the upgrade logged in as an administrator](user-dropped-before-upgrade-logs-in.md)
- [Views kept answers that had been corrected, and rows that were deleted](views-keep-corrected-answers.md)

**Bound**

- [The conversion of format 4 fills the disks, and then no release starts](conversion-fills-the-disks.md)
- [A put that replaces an earlier release's wide rows is not weighed](old-wide-rows-are-not-weighed.md)
- [The upgrade of 3,000 views got healthy nodes voted out](upgrade-of-many-views-stalls-nodes.md)
- [After any widening, an upgrade with many recent views took no writes for minutes](upgrade-stalls-after-any-widening.md)

**Meaning**

- [After the upgrade to format 7, a CHECK with ~ or substring refuses every write](upgrade-breaks-a-check-with-substring.md)
- [The upgrade broke a view with `nullif` of a `cidr`](upgrade-breaks-a-view-with-nullif.md)
- [The upgrade brings a window back with a part of its total](upgrade-brings-a-window-back.md)
- [After the upgrade from format 4, a sum of 350 read as NULL](upgrade-misreads-aggregates.md)
- [The upgrade undid an acknowledged `UPDATE`](upgrade-undoes-an-update.md)

**Identity**

- [After the upgrade from format 4, tables held each other's rows](upgrade-swaps-tables.md)

**Wait**

- [A read gave up behind an upgrade's rebuild](read-gave-up-behind-an-upgrade.md)

## Tests

**Order**

- [Two clusters picked one port](two-clusters-picked-one-port.md)

**Test**

- [The churn benchmark's test fails when no subscribed view happens to be replaced](churn-test-may-check-no-switch.md)
- [A step of the clock looks like refused writes](clock-step-looks-like-refusals.md)
- [A test of a careless cube failed on a busy machine](cube-test-rests-on-speed.md)
- [A test read a cluster's status in the middle of a handover](status-test-races-with-a-handover.md)
- [A test asked for a new topic too soon](test-asks-for-a-topic-too-soon.md)
- [A test's source had 5,117 of 6,000 rows](test-producer-loses-its-first-batch.md)
- [A test of sources took a commit marker for a record](test-takes-a-marker-for-a-record.md)
- [A webhook's test raced a request that was on its way](webhook-test-raced-its-own-request.md)
- [After a bulk load, the planner's moves run for hours and hold up every build](moves-hold-up-builds.md)
- [A spare that had just returned began a routing term when it inherited its shard](returned-spare-has-not-heard-of-the-term.md)
- [A cold start voted out the node that loaded the catalog last](cold-start-votes-out-the-last-to-load.md)
