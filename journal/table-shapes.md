# Tables with no key, added columns and large updates

The other options on this page were argued, not built.

## No primary key

A bag keyed by the whole row needs no hidden state. But an `UPDATE` would move a row to another shard, so a version could hold half of it,
and a million equal rows would share one shard. So each row gets two hidden columns: 96 bits of a digest of the write's name, and the row's
place in the write. A retry makes the same ids on any node. The gateway turns the table into an ordinary keyed one, and shards know no
difference.

## Adding a column

The rows of one checkpoint store must have the same columns, or they cannot fold.

| option | |
|---|---|
| Write the table again to a new store | One checkpoint as large as the table, for each `ALTER` |
| A store for each width | A row saved before the change never cancels with its later removal, so a table with a retention keeps it on disk for ever |
| **A store for each width, and each row in the narrowest that loses nothing** | The row and its removal have one form. Nothing is written again |

Subscribers keep their columns and carry on. Ending them, as a replace with other columns does, would have made every `ALTER` an outage for
all the table's consumers.

## The revision of a delete

`DELETE ... WHERE id = 1 AND rev <= 7` already says "every revision up to 7", so it needs no new syntax, and any driver can send it.
`rev = 7` keeps its plain meaning: to read it as a revision would delete a stored revision 5, which the statement does not say.

## Large updates

Sending the condition to every shard has no limit on its size, but it puts a whole table's changes into one epoch, past admission. So
the keys are still read first, and in parts if they are too many.

Pieces used to be named by their rows' numbers in the statement. A repeat of `SET n = n + 1 WHERE n < 9` finds fewer rows, so its second
piece on a shard could have another name and be applied again. The places of an update or a delete now come from the keys' hashes. A part is
made of whole shards, so the parts share the statement's name, and a repeat may be divided in another way.

On 4 node processes of one core and 1.5 GB, where one read may take 250 MB, an `UPDATE` of 4 million rows of ten columns took 9.4 s. Its
repeat took 3.5 s and changed nothing.
