# Errors are values

## The problem

A division by zero in one merchant's ratio must not stop the view, and must clear when the input is corrected. So an error
is a mark in a cell, which is inserted and retracted like any value. That is enough for an error in a result column. It is
not enough for one in a `WHERE`, a `HAVING`, a join key or a sort key. An operator drops a row whose condition is not
true, and the view would then be wrong in silence.

## Options

| option | why not, or why |
|---|---|
| A second stream of errors beside each operator. Argued, not built | An error would have no key, so one bad row would fail every read of the view |
| Each operator knows about rows in doubt. Argued, not built | Every filter and join would pay for it, and the predicate index and shared states would have to know too |
| Rewrite the plan, once, into ordinary operators. **Chosen** | Plans that cannot fail are untouched, and only the rank has to know of errors |

## The rewrite

`Faults.carry` keeps a row whose presence is in doubt, with the error in a hidden column. At the top it puts the error
into the row's cells, but spares the key so that a reader can tell which row it is.

| step | what it becomes |
|---|---|
| filter | Conjuncts that cannot fail stay a plain filter. The others keep a row if their `AND` is true or an error. False wins, so `WHERE key = 7` works while key 42 is in error |
| aggregate | A hidden `count` of the doubt. The group's results become errors, so no `HAVING` drops it for a number that means nothing |
| join condition | The pair is kept. In an outer join, the side that might have been padding becomes errors |
| join key | The join becomes an outer one, and keeps the row whose key failed. Its other side is errors, not NULLs |
| semi or anti join | A left join to the distinct right rows, and a test of whether it found any |
| rank | The doubt becomes the first sort term. A row in doubt takes no place, and the places of its partition become its error |
| scan of a view | Any error in a row puts it in doubt. Otherwise `count(*)` would count a row that may not exist |

The obvious rewrite of a join is a union of the join and its failed rows. That reads each input twice, so a chain of 20
joins would be a million scans. No step here uses an input twice, and a test holds that.

Of the 3,000 Tollgate queries, 2,640 come back as the very same plan. The 360 ratio rules are rewritten, because their
`HAVING` can overflow, and in all of them the aggregate and everything below it are unchanged.

## How we know that it is right

`FaultsTest` holds one property: **an answer with no error in it is the answer that any values in place of the errors
would give.** It runs random plans over a table and a view with errors, and compares each clean answer with a plain
recomputation in which every error is replaced by each of four values, or its row is removed. A run of 150,000 plans had
96,797 clean answers, and all agreed. A second property says that the rewrite makes no errors of its own.

Our first rewrite of outer joins kept a doubtful match, but left its cells readable. Working out the property showed that
`WHERE right.x IS NULL` would drop that row, while the padded row that might belong there was absent.

## Places

At first a row in doubt took the first place of its partition. That moved the others down, and a read that filtered the row
out saw wrong places and no error. Now the rank's walk meets those rows first, and gives their error in place of each place.
The state is unchanged, and a rank that cannot fail pays one look at a mark for each partition that changes. With ranks
anywhere in a plan, 400,000 plans gave 273,339 clean answers, and all agreed.

| option for a row whose partition is unknown | why not, or why |
|---|---|
| Mark every partition, by a join with no key. Argued, not built | Any column of a view may be an error, so every top N over a view would pass through one shard |
| Make that row's cells errors. **Chosen** | No filter can drop it, so every read of a place fails. It costs a projection |

## Weights that overflow

A join multiplies weights, and eight inputs of 256 equal rows make 2^64. A one-off query can simply fail. A view must go on,
and must recover when rows are deleted.

| option | why not, or why |
|---|---|
| Saturate the product. Argued, not built | A deletion could not undo it |
| Let the join give a row of errors. Argued, not built | `count(*)` would count that row, unless every join's output were treated as fallible |
| Cap a row's copies with a rank, only where weights can multiply. **Chosen** | The rank knows each row's whole weight, so the error comes and goes with it. A join to a key pays nothing |

Our first cap went through the usual rewrite of a rank. The random histories showed that an error in a column that nothing
read then put the row in doubt. Looking into that, we saw that rows in doubt also skipped the cap.

## What a subscriber is told

The first stream had three faults. The `delete` of an error row looked like that of a real row of NULLs. Rows in doubt could
share a key, because a key is proved from equalities that such rows need not meet. And the random test gave up on a
subscriber that met either. A row's columns are fixed, so there is no room for a flag.

| option | why not, or why |
|---|---|
| An `error` never replaces: `delete` the value, send the `error`, and later take it back. Argued, not built | Exact with no key at all, but the common case, one ratio that fails, would show as a `delete` |
| Turn the key of a row in doubt into errors. Argued, not built | The first of a partition would no longer say which partition, and a key of no columns has nothing to mark |
| Merge the rows that share a key into one error, and add `clear` for errors with no usable key. **Chosen** | The common case is unchanged. The merge is one more ranking, only in plans whose key may rest on something that fails |

## Keys that fail

An input whose group, partition or join key fails might belong to any key. At first every read of such a view failed, while
subscribers went on seeing the other keys as values. One of the two had to change.

| option | why not, or why |
|---|---|
| Make every key an error for subscribers too. Argued, not built | One malformed input would revise a whole view twice, and other keys must go on |
| Let every read pass over a failed key. Argued, not built | Places that are errors are often part of a key, so a lookup of one would find nothing, in silence |
| A lookup returns its key's row if there is one, and fails otherwise. Built, and released | Reads and subscribers agreed for every key. But `n = 7` gave a count where `n + 0 = 7` failed, and correcting the bad input to 7 showed that the count had been wrong. The random histories had to excuse every answer that read such a view |
| A lookup fails whenever its scan would. **Chosen** | A subscriber already holds the `error` that tells it the same. It is still a lookup: a failed cell hashes as 0, so it also asks the one shard that would hold such a row. The excuse is gone from the test |

## Errors that PostgreSQL does not give

We had counted about 0.7% of random answers with fallible expressions as errors in Dunlin alone, and had not looked at them.
Shrinking them showed the first two kinds below. Reading the rewrite again showed the other two.

| kind | what we did |
|---|---|
| A read of a view that has a row in error, in a column that the read skips | Kept. PostgreSQL's twin is a plain view, which never computes the column. As a materialized view it would have failed |
| PostgreSQL stops early, mostly because one side of a join is empty | Kept, since SQL allows it. To know that a side is empty, every join that can fail would need a count from all shards |
| `ON x <> 0 AND k = 6 / x` in an outer join: the key was computed first | Fixed. The key is NULL where the rest of the condition is false |
| A subquery behind a `CASE` put its outer row in doubt | Fixed for subqueries that give at most one row for each key. A left join to one leaves its left row certain |

The last two were wrong, and the generator now writes such guards with no leave to fail. For the rest, the test asks
PostgreSQL whether any expression does fail on any of its rows. It also demanded that very SQLSTATE at first. Two of some 400
seeds then failed, because a row in doubt went on and met a second error, so a different SQLSTATE is now only counted.

## Naming the value, and counting the rows

A mark is one byte, so it knows neither the value nor the row that it came from.

| option | why not, or why |
|---|---|
| Carry the value with the mark. Argued, not built | It must cancel on a retraction and fold in an aggregate, so every group would keep all its bad values, and every column would need room |
| Let shards remember their last failures. Argued, not built | A failover loses them, a correction must remove them, and the fast kernels throw nothing to remember |
| Search when a read fails. **Chosen** | It is exact and has no state, and healthy views pay nothing. Over a large table it needs a longer time-out |

The search follows the failed row's key down the view's plan, and at each step that can fail asks for one row on which it does.

The count has the same shape. Most views compute their last columns only when read, and take their input many epochs at a time, so an exact running count would make every view that can fail as dear as one with
a subscriber. It is a paced scan instead, which starts only when somebody selects the column.

## Known limits

- A top N over groups that lack an input with a failed key can leave out a row that the input would have let in. We argued this
  case. The property test has not hit it.
- `row_number()` breaks ties by value, and an error cell can decide a tie. SQL allows any order there.
- A join on a view's columns is always an outer join underneath, which is slower and keeps rows that an inner join would not.
  If such a view has a key, it also pays for the merge.
- A `CASE` does not guard a subquery that is correlated by other than equalities, which is a union of a semi and an anti join.
- PostgreSQL may evaluate conjuncts in another order, and so fail on a row that we drop for a false one.
