# A sink of alerts missed a row that came and went during an upgrade's rebuild

Found by a fixer (a model), as the cost of [letting such sinks go on](upgrade-stalls-sinks.md).

**How it showed.** A row was inserted and deleted while its view was rebuilt. A sink with `snapshot = 'false'` sent a snapshot without it, and showed as running.

**Cause.** A sink that had kept up accepted the gap by itself, whatever happened in it.

**Fix.** From the upgrade on, the shards keep the changes of the tables under such a sink's view. Before its snapshot, `UpgradeGap` reads them. If they are in more than one version, or are not kept, the sink stalls until `accept_gap`. The snapshot shows all that a single version has done.

| other option | why it was not built |
|---|---|
| Always stall | An idle sink would need its operator again |
| Hold writes until the views are built | Minutes of outage for tables, for the sake of one sink |
| Work out the missed changes | No operator has state for those versions |

**Test.** `UpgradedSinksTest`, and `test_upgrade_skips_a_brief_row` in `testing/known-issues/fixed/`, whose rebuild is long enough to be hit each time.

**Cost.** Such a sink needs its operator if a source goes on writing to its tables, even if no row of the view changes.

## Views that read the time

A fixer (a model) who read the code saw that one version is too many here: a write brings a row, and the time takes it away before the snapshot. Such a sink now stalls at any write in the gap. `test_time_takes_a_written_row_away`, in the same file, shows it.

## Rows from just before the stop

The old release's last report cannot tell an idle sink from one that is a few versions behind. The view's changes are kept only up to the last checkpoint, since views do not run in an upgrade's replay. So a row that came and went after that was never sent, and nothing stalled. The first fixer listed that as open.

**Fix.** In that replay, the shards keep a *trace* for each such sink: the epochs in which the tables under its view were written, or lost rows to expiry. `UnsentVersions` counts those after the sink's position, and the view's own kept changes, together with the versions of the rebuild.
While a sink has yet to look, the changes from before the upgrade age only from the upgrade on. Otherwise a long outage would stall an idle sink.

| other option | why it was not built |
|---|---|
| Keep the tables' changes in the replay | Their subscribers would need to know where the replay began, which differs from start to start |
| Look for rows that are newer than the sink's position | A row that came and went leaves nothing in a table |

**Test.** `test_upgrade_skips_undelivered_rows` in `testing/known-issues/fixed/`, against `5074c773`. Its controls have a sink that delivered everything go on, also after an outage that outlasts `--keep-changes`.

**Cost.** An idle webhook saves its position every 10 s. If its tables were written twice since then, and after the last checkpoint, it stalls although its view may not have changed. Kept changes can stay twice as long, once.

## What is left

From reading: a row that `now()` alone brings and takes away during the rebuild, or just before the stop, is in no version, as in any outage. And a write in the very epoch in which versions skip is not counted, since nothing can resume from before that.
