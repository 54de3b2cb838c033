# A named definition whose node dies gives `40003` to every repeat

**Found by** a developer (a model), as the cost of [making a definition once](repeated-definition-runs-again.md).

**How it showed.** The name's log said that a try had begun, and nothing ever said how it ended. The same followed any try that ended with `40003`.

**Cause.** Only the try's own session heard the outcome. The catalog kept a ticket to count a definition once, but nobody else knew the ticket, and its outcome was not kept.

**Fix.** A try logs its ticket under its name just before it sends the definition. A repeat logs the notice `Settle` for each ticket that has no outcome. The catalog then says that it was made, or uses the ticket up, or answers when its build ends. A try is sent only once all earlier ones are known not to be made. One whose ticket was used up is bound again, and finds the answer of the try that took its place.

**Tests.** `NamedDefinitionsTest` and `TicketOutcomesTest`.

**Cost.** One more sync for a named definition. A new notice, and the recap of level 6 ends with the tickets that were made. It keeps the last 4,096, and any of the last 100,000 epochs. For an older one it says `40003`, and never that it was not made.

| other option | why it lost |
|---|---|
| Send the definition again under the first ticket | The repeat's own checks fail on what the first try has made, such as the table of `CREATE TABLE AS` |
| Settle only once the first try's process is gone | A process that lives may have lost the outcome too, in an outage |
| Log the ticket when the statement begins | Each repeat would stop a table that is being filled, so an impatient client would never get it |
| Cancel the first try | The same, for a long build |
