# What each release added to the stored records

[The manual](../docs/internals/formats.md) has today's files, headers and stores. This page has the tags and fields that formats 4 to 9 added to them, all of which are still read.
A change of a record adds its line here. `codecs.txt` among the [golden files](../docs/internals/upgrades.md#golden-files) has the exact fields of today's writers.

## Commands

- A commit's batch of definitions (tag 113, and 82 before format 8) ends with its scope: a list of names, each an identity, a kind, a text and a table's id; a map from tables to the versions that were read; the written tables; and whether its session has checked its views. From level 8, a snapshot's prepared commits end with their tables to hide, and that flag.
- A function that is quoted or volatile (definition tag 124) has three flags before its plain view: whether it replaces one, is quoted, and is volatile. One of format 7 counts as neither.
- `Guard` (tag 114) comes only inside a `Prepare`. It has a gateway, a ticket, a write's id, a shard, a table, an epoch and a list of staging tables. The fence that it leaves is a dropped `BOOLEAN` column whose name ends in `fence`.
- `RoutedWrites` (tag 90) has a shard's number and a batch of rows for each table, up to 2 MiB. After the table's columns, each row has its gateway, a ticket, and its write's producer and sequence. Only formats 7 and 8 log it.
- `Forward` (tag 91) has a point of the ring, the numbers of all shards, the earliest and latest time, such batches, and each one's key columns. The upper half of a row's gateway is the base-2 logarithm of the widest stored row that it may replace untried.
- `Decline` (tag 92) has whether it covers all [forwarded rows](../docs/internals/write-route.md) of its epoch, and a map from tables to the width of their widest rows.
- `Prepare` wraps a piece of a [commit](../docs/internals/commits.md), with an attempt and an epoch. A source's rows with guards (mutation 10, or 11 if they have timestamps) occur only there. Mutation 119 has a source's rows that beat tombstones: the source's id, whether they pass their positions, and whether they have guards. Mutation 120 is 11 for such rows. A timestamp's version is negated if it is in doubt. Only in format 8, its magnitude has bit 62 if its partition had no reader. A `Decide` whose first epoch is 0 is a veto: no attempt wins its epoch.
- `StagedWrite` wraps a piece of a large write, with its staging table.
- `Register` records the request that an idempotency key stands for. A lone write has the request's fingerprint, from format 7 on its table's number, a hash of its rows, and its refused lines. From format 6 on, 16 random bytes follow, which seed its generated keys.
  An `INSERT` from a query with `RETURNING` adds its keys' hashes in order. Then come the identity numbers that the write took, as runs. A run with no increment is a number that a refused row has used up.
  From format 8 on, a statement that lists up to 1,000 rows adds those hashes too, and a flag after the numbers says so. A definition has that flag, with no hashes. Last may come its *signature*: its parameters' types, the digest, and the fields and expressions of its `RETURNING`.
  From format 9 on, a signature that has no room is the number -1 and 8 bytes of a hash of the computed expressions, also in a commit. If `RETURNING` computes anything, the session's zone follows, and a map of the times and settings that the statement read.
  From format 8 on, the table's number is followed by hashes of the table's definition, the statement's text and its parameters' types, and by a *digest* of its `RETURNING`: the table's width, and a hash of the places of the columns that it reads.
- From format 8 on, a partial row's shape has `#` for a generated column of its key, which must be free.
- A write whose report is 4 lists the columns that it does not return.
- A commit's saved answers are keyed by 16 bytes for a statement with its table, and optionally 4 for its text alone. From format 8 on, one with rows adds the digest of its `RETURNING`, and up to 32 more each hold the signature of a text. After the digest may come the answer's own signature, which in format 8 is empty if there was no room for it. One more says that a text with parameters has none, and the first of all that signatures are kept. They end with the failures of its reads, its `COPY`s and its statements that did not bind.
- `Renumber` makes version numbers skip ahead, and names the epochs before the skip that are in doubt. Positions on disk are epochs, except for the dates in idempotency keys.

| since format | kind | tag | meaning |
|---|---|---|---|
| 6 | definition | 21 | a commit drops, alters and names tables |
| 6 | `BuildOrder` | 33 to 37 | start, retry or give up a rebuild, and free or keep a query version's last rows |
| 6 | control record | 46 | `Settle` uses up a definition's ticket, and asks for its outcome |
| 6 | `BuildOrder` | 61 | `Resume` |
| 7 | definition | 70 | a restore begins or ends |
| 7 | command | 70 | a shard's part of a backup's block |
| 7 | control record | 80 | `Clock` moves `now()` |
| 7 | control record | 81 | `Horizon` expires rows |
| 7 | control record | 82 | `RestartHorizon` removes a horizon |
| 7 | definition | 80 | creates a relation for a transaction |
| 7 | definition | 81 | rolls such relations back |
| 7 | definition | 82 | keeps them, and makes the commit's other definitions |
| 7 | alteration | 80 | checks a table's width |
| 7 | definition | 110 | a [migration](../docs/guides/migrations.md) |
| 8 | control record | 111 | a `Horizon` that lags for [short windows](../docs/internals/expiry.md#short-windows), and then the retention's start, and the time before which format 7 has dropped windows |
| 8 | step of a restore | 2 | a finish, and then the time of a backup of format 7 |
| 8 | step of a restore | 3 | its command has ended. Its catalog is empty |
| 8 | control record | 112 | a `Clock` that replaces a time of over a day later, or from level 9 of over a minute |
| 8 | alteration | 111 | removes a retention, and keeps a western zone. The table stores that as a retention of length 0 |
| 8 | alteration | 112 | the name and body of a quoted function that the new columns do not affect. A rename lists such functions as its examined views |
| 8 | backup's catalog | | ends with the last `Horizon` of each table, and then whether it remembers writes of formats 4 and 5: 0 for no, 1 for unknown, 2 for yes. Last come the former names and constant defaults of each table's columns, with their places |
| 8 | catalog snapshot | | has that number for the backup that it was restored from, after the numbering, and then that backup's id until step 3, or else 0 |
| 8 | mutation | 25 | an insert into a table with revisions, with the column, first, last and increment of each run of generated keys |
| 8 | step of a query | 111 | an aggregate, and then the places of the keys that the user wrote |
| 8 | operator | 111 | an aggregate, and then its windows |
| 8 | operator | 112 | a rank, and then its windows |
| 9 | operator | 19 | an index by time, and then the span after which it [forgets](../docs/internals/backfill.md#views-of-the-recent-past) rows |
| 9 | operator | 20 | a test of time, and then the place of its gate |
| 9 | `BuildOrder` | 92 | a `Move`, and then the feeds that it takes [ahead](../docs/internals/backfill.md#own-cursors) |

A checkpoint keeps only the last effective `Clock`, and the last effective `Horizon` of each table. From level 7 on, a `Tick` removes only tombstones, and rows with exactly the horizon's time.

## The catalog

Level 6 adds:

- at the start, the number -2<sup>31</sup>, the level, the first epoch after level 5, and the map from epochs to versions;
- after the waiting changes, the ticket and view of each replace that the upgrade postponed;
- for each user, when she was last given `LOGIN` and the right to read everything;
- at the end, the tickets of the definitions that were made.

Level 7 adds:

- before the relations, the count of migrations and each relation's former shapes;
- after the sources and sinks, the holders of uncommitted relations;
- after the tickets, the last 16,384 spans of [partial versions](../docs/internals/commits.md#large-writes) with their relations. A subscriber cannot resume before a span that was dropped;
- after those, the views that read `now()`, and the last 256 spans of epochs that had any.

Level 8 adds, after the former shapes, the names that relations have lost and when. It keeps those of live relations, and the last 1,024 of dropped ones. Then come each table's former column names and constant defaults, a default with the complement of its place, and the epochs at which a column last lost its type or took another's name.

After its prefilters, the plan may have the number -2 and the tables whose joins overflowed memory during a move. It may also have -3 and each table's present and shortest retention.

Several features reuse existing records:

| feature | stored as |
|---|---|
| an index | a view with the flag 32, with its terms before its plan |
| a function | a plain view whose last column has no name |
| an as-of join | the plan step with tag 12 |
| a pre-aggregated side of a join | tag 17 in the saved plan, or 18 if its [cutoffs](../docs/internals/expiry.md#short-windows) follow |
| a feed with its [own cursor](../docs/internals/backfill.md#own-cursors) | from level 9 on, 2 in place of the flag that says whether it retires, and then the cursor |
| an array type | its tag, followed by the element's type |
| a view's input after a migration | a complemented id, the names that the view's text uses, and the count of migrations at its bind |
| an identity column | a default that calls `identity`, with its counter in the hidden table 2<sup>31</sup> - 2 |
| a retention whose expiry is paused | its length, negated, from format 9 on. The alteration has tag 113 |
| a dropped column | the name `........pg.dropped.N........` |
| a subscription | a third kind of connector, with its position in an ordinary table |
| the former names of a table's columns | each of its sources' option `FORMER_NAMES`, from level 8 on: `place:name`, with a zero character between entries |
| the paths that columns had when they were dropped | the source's option `DROPPED_PATHS`, in the same form |
| the added columns that records may have filled, with their names at the time | the source's option `FED_COLUMNS`, in the same form |
| the names that renamed columns had at the last `accept_table` | the source's option `ACCEPTED_NAMES`, in the same form |
| a column in which a source with no `extra_decimals` has rounded a value | its option `ROUNDED_COLUMN`, only in format 8. Nothing reads it |
| their former defaults | the option `FORMER_DEFAULTS` likewise: `place:null`, `place:computed` or `place:=text` |
| the prefix of a Debezium source's connector, and its table | the options `TOPIC_PREFIX` and `EVENT_TABLE`. Format 8 has them only for a renamed topic |
| the exact table, database and connector of its first event | its option `EVENT_ORIGIN`, from format 9 on |
| that a source's delete stands for a row which was too old | its place, which is then odd. From level 8 on, its tombstone is one revision lower |
| where a keyed topic's partitions ended, and when | a column that format 8 adds to each progress row: up to 16 of `offset:version:milliseconds`, with commas between them, and `:1` after one that a time with no reader followed |
| when a source last caught up | its progress row, from format 8 on as a negated number: the milliseconds, above 21 leading bits of a float with the topic's `delete.retention.ms`. Earlier rows have the sum of both |
| the columns that a webhook has | its sink's option `LAYOUT`, from format 8 on: their digest, and the version from which a snapshot is owed |
| the history that a webhook has | its sink's option `HISTORY`, from format 8 on: the last salvage's roster, the counts of forced votes and of forks, and `COPIES_ACCEPTED` or `-` |
| the last `accept-copy` | each webhook's option `COPIES_ACCEPTED`, from format 8 on: the version to which the cluster then skipped |
| a restored sink's skip of versions | its option `TAKEOVER_VERSION`, from level 8 on: `restored`, and then the version to which the cluster skips 200 epochs after it is logged |
| the gap that an upgrade leaves in a sink's view | its option `UPGRADED_AT`, from level 8 on, until its first writer has run |
| the fields of an Avro sink's key | its option `KEY_NAMES`, from level 8 on: the columns' names and then the fields', with a zero character between them |
| a sink's accepted gap | its option `ACCEPT_GAP`, from format 8 on, with the version at which the gap ends |
| schemas and comments | fields after the grants, if bit 62 of the last user id is set |
| since when each user can reach a relation | positions by relation and user after those, if bit 61 is set |
| roles, limits, protected views and default privileges | each user's roles and then the policies after those, if bit 60 is set |
| what becomes of a view's rows in error | a field after its index, if its flag 64 is set. A query version whose errors cannot spread has a negative number |
| views that were replaced with other columns | from level 9 on, a list after the history of names: each one's encoded relation, and its origin |
| a replace of a plain view under materialized ones | from level 9 on, the tag 14, the replace, and a list of their new query versions |
| the authors of query versions | from level 9 on, a map after that list, also at the end of a backup's catalog: by id, the name and the time. A logged definition that makes views has the tag 125 and that time after its author |
| a relation outside `public` | a name with its schema and a dot |
| a staging table | a table whose name ends in `for table N`, and later `, committed` or `, committed in parts` |

A staging table's last column says whether a row is new (0), changed (1) or removed (2). One with a `CHECK` deletes the rows that match it, and its own rows are the keys to spare.
If that `CHECK` is named `deleted at the start`, it takes only the keys that matched when the write began.

## Stores

[The formats](../docs/internals/formats.md#stores) have the main kinds. These are the others:

| kind | holds | id | columns |
|---|---|---|---|
| 6 | the shard's clock | 0 | a constant, whose weights add up to microseconds |
| 7 | forgotten writes | 0 | date, hash of a producer, its highest forgotten sequence |
| 10 | dates | 0 | an epoch, and a time by which it had closed |
| 11 | kind 7's overflow from memory | 0 | hash of a producer, its highest forgotten sequence |
| 12 | overtaken keys | the staging table's number | a key that another write changed while it was staged |
| 13 | row widths | the table's number | each power of two, from 2,048, that has bounded its widest row |
| 14 | long outcomes | the table's number | as kind 1 |
| 20 | restored positions | the source's id | an old shard's first and last hash, partition, position |
| 21 | the writes of dated producers that were saved whole in one piece, in place of kind 1 | 0 | epoch, producer, the sequence without its low 10 bits, those bits |
| 24 | each key's last record from a source | the source's id, above the table's number | key, partition, timestamp, version, revision, digest, and 1 if it is tied or 2 if its next record may be |
| 25 | those of kind 24 that are tied | the same | the same |
| 119 | the records that kind 24 has left out | the same | the same, with the leader's epoch above the partition, and the record's position for a digest |

- **Kind 0.** Part 0 has the definitions and orders since the snapshot, 1 the nodes' interests in relations' changes, and 2 the control records of the checkpoint's own epoch. Part 4 is the snapshot in zlib format, or part 3 uncompressed before format 7. From level 9, part 5 has each table's horizon in each epoch of part 0.
- **Kind 1.** Place -1 has an idempotency key's request and a commit's answers, and each lower place one claim to that key. An outcome takes a row for each 4 KiB. From format 8 on, a commit's larger returned rows are in their tables' stores of kind 14, and its description then starts with byte 126 and lists those tables.
  One of over 256 bytes with returned rows goes to kind 14, and leaves tag 126 and its table's number here. Without an idempotency key, it leaves an error. A restored outcome has tag 125 and its range, at a place from 2<sup>31</sup> - 1 down.
- **Kind 2.** A row leaves out the last added columns while they have the values that older rows got.
- **Kind 3.** A join's part is its side (0 or 1), plus 2 if it is not placed by the join key, plus 4 for each earlier such store. A pre-aggregated side has its sums in further columns.
  An aggregate's part after its partials has its large groups' summaries. A top-N has its shown rows in part 0, and the rest in part 1. Part 2<sup>24</sup> - 1 of a halted operator has the first epoch that it lacks.
- **Kind 4** is converted to kind 9. Its first row has no changes, and has the delta's `after` as its epoch.
- **Kind 5.** Until expiry has dated a tombstone, its time is minus its latest event time, or 0.
- **Kind 7.** The date is -1 if there is none. With -2, the other columns are a kind of floor (0 epoch, 1 date, 2 sequence) and its value.
- **Kind 8.** A record's positions are twice its offset, and one more.
- **Kind 9.** In a view's changes, a row of weight 0 replaces the one with its key. From format 8, the relations -2n - 1 and -2n - 2 list the epochs of an upgrade's replay with writes and with expiries under the view of sink n.

Kind 4 had format 4's subscribed changes, under the checkpoint's epoch, with the columns relation, epoch, changes and shard.

## Rosters

A roster of version 6 lacks the floor, the members that are ahead, and the witnesses. Version 5 also lacks the spent flags and the last processes. Version 4 also lacks the large layout. Version 3 also lacks the last roster of format 4, the descent and the members with no vote.
Version 1 lacks everything from the histories on, the slow flags and the shards' terms.

## Old views and checks

Views of formats 4 to 7 are not trusted. Their operators halt in the replay, and `Upgrade` suspends them all. One node binds their texts again and logs the new plans in a `Rebind` order, which [backfills](../docs/internals/backfill.md) them.
A view that was suspended for its own query stays so. A replace that was under way starts over afterwards, by the order `Resume`.

For example, an upgrade from below level 7 gives old `CHECK`s the functions whose names end in `_in_c`, which know only ASCII letters.

## Backups of format 1

They stored the blocks themselves, in `data-000001` and so on, beside one `started`, `catalog` and `manifest`.

## Format 4

Its deltas have header version 1, with the index's CRC32C at offset 56 and an 8-byte `settled` at 60. Their contents are unsorted chunks, each a batch of one store, and then an index with four varints for each: store, sum columns, length and CRC32C.
An owner sorts them into segments when it opens its shard, without the operators' stores. Each result replaces its inputs only once it is synced, so a crash loses nothing.

Formats 4 and 5 log writes alike. So every later roster names the last roster of format 4, and a record with no higher stamp is replayed with format 4's functions.
Its old views are planned with format 4's stages, since its orders name operators by number. Format 5 did not do that, and so could give tables other numbers.
Before a node changes a folder of format 5, it therefore replays the catalog both ways, and refuses to start if an existing table differs.

Format 4 recorded no request for an idempotency key, so a key that it used is refused with `72000`. So is one whose sequence is no higher than a forgotten one of its producer, whether that user or `admin` gave it.
It logged the good rows of a `POST` with bad lines under a derived producer: 10 to 16 hex digits, a slash and the key. Such a producer bars the key itself, so each shard scans its old outcomes for them.
