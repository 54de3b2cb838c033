# Replaces without their old rows

## The problem

A change of a group is two weighted rows. Both were encoded, kept for an hour, merged on three replicas, sent and decoded, and the subscriber's node then dropped the old one.

## Options

| option | verdict |
|---|---|
| Trust the operator, whose old row comes just before the new one. Argued, not built | It needs no hashing, but holds only for aggregates, and not in the epoch in which a view gets its first rows |
| Keep only the key of every row that goes. Argued, not built | A `delete` is told with its last values |
| **The shard finds the keys that have one row of each sign, and keeps the new one with a weight of 0** | It costs a hash of each key. Rows that change shard, and errors, are paired at the subscriber's node as before |

The shard may decide alone because a view's part on a shard has no negative rows at any version. So a shard that takes back a key's row and gives another is the only one that has this key.

I first did this for tables too. But a subscriber from before an `ADD COLUMN` sees fewer columns, and then got a `replace` that changed nothing for it.

## What it gained

Five machines at 250,000 events/s, with all 3,000 views subscribed, one run each: 824 B of disk an event before, and 620 after. CPU time stayed at 52 µs, since finding the pairs
on the shard costs what encoding and pairing the old rows did. I had expected a few percent there too.
