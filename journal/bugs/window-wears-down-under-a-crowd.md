# A window wears down if very many rows have the time of its start

**How it showed.** It was known from reading the code. 30,000 rows had the very start of a one-second window as their event time. Its subscriber saw the count fall over many versions, where the manual promises one `expire`. A column that holds only dates or whole hours does this at every window.

**Cause.** A step of the horizon cannot part rows of one time, and all that it passes leave in one version. So too many such rows were swept back a part at a time, while the horizon stood at their time. A window that starts at the horizon still exists, and took those retractions.

**Fix.** The horizon first passes that time, in a step that is marked as *draining*. Windows follow it, and so leave whole. The cutoffs of the table, and of operators that keep the exact time, stay one microsecond behind. Only then may the sweeps run, and the windows ignore their retractions as they do any input before their cutoff. A last step moves the other cutoffs. A longer retention does not stop the draining.

| other designs, argued and not built | why not |
|---|---|
| Take the whole timestamp in one version | After a load with `DEFAULT now()` that is the whole table: as tombstones, as retractions and as a subscriber's changes, all in one epoch's memory |
| Mark the sweep's versions as partial, as for a large write | Reads of all the table's views would wait for the whole sweep |
| Drop the window while `retention_horizon` still gives its start | A view would differ from its query with `start >= retention_horizon(...)` |

**The price.** For some versions the table still has rows that are a microsecond before its horizon. Every view agrees with the table about those.

**Test.** `RetentionTest.aWindowThatStartsWithVeryManyRowsOfOneTimeLeavesWhole`, which got `REPLACE` before the fix.
