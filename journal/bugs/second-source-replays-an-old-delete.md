# A second source replays old deletes over newer rows

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** Six rows had moved from `live` to `archive`. A source of `archive` filled a table, and one of `live` was then created on it. All six vanished, and both showed as running.

**Cause.** `Whereabouts` saves two sources' transactions in order, but orders nothing once the other has saved a later one. A new source begins in the past.

**Fix.** Before events are saved, `RivalSources` asks whether another source of the table has saved a later one. If so, `RivalHistory` reads that source's topic from their time on, as far as the shards have passed it.
An event loses its effect on a key whose last event there stores a row, and is later or of the same transaction. If Kafka has lost those records, a new source stalls, unless `moves` is in `unchecked`.

| option | verdict |
|---|---|
| Stall at any event that is older than the other's last | Not built. It would stop every second source, though most have no key in common |
| Read the other's topic for each batch | Not built. A backlog would take quadratic time |
| Keep the hashes of each 1,024 records' keys, and read only the stretches that have one of the batch's | Built. The hashes take up to a 64th of the heap for each partition, and stretches beyond that are read for each batch. It was [still slow](second-source-crawls.md) if the keys were in no order |
| Also drop an event if the other's later one is a delete | Not built. It would lose a row that was inserted first. So a key may show an old row until the new source has caught up |

**Test.** `SourceFamilyTest.aNewSourcesOldEventsLeaveTheRowsThatHaveMovedOn`. The tester's script with a real connector passed too.

**Cost.** Not measured. A new source reads the other's topic once, and again where they share keys. Each start of either reader costs a look at the other's last records.
The stall cannot tell whether any row has moved. It also comes if all records of the other's topic have expired.

**Left.** Nothing is known of a source that was dropped, or follows another connector. With other databases than PostgreSQL, only the events from before `CREATE SOURCE` are judged, by their times. No such database was tried.
