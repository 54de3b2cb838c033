# A source that must read its table

A placeholder, a change of key and a column that is left out all make a record depend on a stored row. The reader used to read those rows once for a batch, and
keep a picture of them. That is wrong whenever the picture is not what the shards will hold: after a replay, after a reject, or beside another writer.

| option | outcome |
|---|---|
| One picture for a batch, with moved rows in the reader's memory | Lost and swapped values in a failover |
| A hidden table of resolved rows, by offset | Right on paper. It needs a new format and its own cleaning |
| Ask the shards how far they have come, and skip those records | It would also end the rejects that a replay lists in vain. No message tells a reader that. Not built |
| A round trip for each move | Right on paper, at some tens of rows a second |
| **Waves: cut a batch wherever a record would rest on a row that is not yet sure** | Built. See `Waves` and `WavesTest` |
| Fill in omitted columns from the picture | Built, and deleted: it undid other writers' values |

A read and then a write is never safe beside another writer of the same rows. So the rows of `partial = 'reject'` and of placeholders carry [guards](bugs/source-wipes-racing-write.md), which their shards check.
