# The repeat of a saved write is told that nothing was saved

**Found by** reading the fix for [staged rows that land late](staged-rows-land-after-the-next-write.md).

**How it showed.** A named large write is committed, and its rows stand still. Its repeat waits for them before it searches, and after 60 s gets `57P03` with "Nothing was saved".

**Cause.** The wait took the stage for another write's. A lone write asks for its earlier tries only after its search.

**Fix.** A lone write with a name gets `40003` there. A named transaction has claimed its name by then, so its refusal is true.

**Test.** `LargeWritesTest.aSearchWaitsForTheRowsOfACommittedWrite`.

**Cost.** A first try under a name gets `40003` there too.
