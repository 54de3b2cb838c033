# A write's search takes part of a large write that began later

**Found by** a model that read `SettledSearch`, and reproduced by the fixer (a model) of the write path.

**How it showed.** Large commits each replaced the 1,000 rows of a table. An `INSERT ... SELECT` beside them copied 2,000 rows, and a `DELETE` of one old and one new key in a transaction counted both.

**Cause.** The search compared the catalogs before and after its read. A stage that began and ended in between is in neither, and a lookup did not even notice one that ended. After three reads it took any answer, so as not to starve.

**Fix.** An answer carries the catalog as its own version has left it. That has a committed stage just if the version may hold a part of it. No such answer is taken, unless it is a lookup that has waited for its keys.

Large writes that overlap leave no version without a part of one. So from its third read on, a search first creates a `SealPause`: an empty hidden table, which large writes of its tables wait for before their seals. It goes 2 s after the read has begun, or with its node.

| option | verdict |
|---|---|
| Only add the missing comparison | Misses a stage that lives within one read |
| Refuse after three reads | Two steady loaders would stop every `UPDATE` with a search |
| Read a table together with its stages | Views have no such rows |

**Tests.** `LargeWritesTest.aSearchTakesNoPartOfLargeWritesThatBeginAndEndDuringItsReads` failed with those counts before the fix. The first case of `SealPauseTest` failed too.
On three real nodes, three sessions loaded and deleted 40,000 rows each for 90 s. All 43 searches beside them succeeded, and saved a multiple of 40,000. The slowest took 9 s, on a busy machine.

**Cost.** A pause takes two definitions, and holds up a large write's commit until the earlier ones have moved, for 60 s at most. After 20 reads the search fails with `57P03`. Not measured.
A long search no longer reads again for a stage that was committed after its version.
