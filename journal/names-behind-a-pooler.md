# Keeping a write's name with its client behind a pooler

## The problem

The manual sent `SET write_id` and its write as two requests. PgBouncer in transaction mode gives the connection to another client between them, and does not say so.
An independent tester (a model) charged two accounts in that way, twice each, with one charge named. One client's unnamed write took the name and was swallowed as a repeat.
The other's ran with no name, and counted twice.

## Options

Only the last was built. The others fail on a case.

| option | why not |
|---|---|
| A name ends with its request, and a lone `SET write_id` is refused | It breaks every program that follows the manual, and every `psql` script |
| Report the status "in a transaction" while a name waits, so that any pooler keeps the connection with its client | Drivers believe that status. JDBC would leave out its `BEGIN`, and a transaction's first write would be saved alone with no error. psycopg would send a `SAVEPOINT` |
| Report `write_id` as a parameter of its own | PgBouncer follows it only from release 1.20, and only if it is told to. The default would stay wrong |
| Tell a pooler from a driver at start-up | PgBouncer's start-up packet can be the same as libpq's |
| Carry the name in `application_name`, which poolers restore | Tracing libraries set it before each statement, and would clear the name on a direct connection |
| **Carry it in `DateStyle`** | |

## The choice

A pooler notes each parameter that the server reports to a client. When it gives that client a connection with another value, it first sends a `SET`. So while a name waits outside a block,
`DateStyle` is reported as `ISO, MDY, write_id DIGEST COUNT NAME`. Another client's turn begins with a plain `SET DateStyle`, which clears the name, and the owner's with one that sets it, on whichever connection.
Drivers check only that the value starts with `ISO`, and programs set it only as they connect. `SHOW DateStyle` has no suffix.

- PgBouncer compares values whatever their case, so a digest tells `till` from `Till`.
- It passes over a value whose `SET` does not fit in 128 bytes, with no error. I first allowed 120 characters, and a test at that length counted its write twice. 110 fit. A long name is therefore reported as its digest alone. That still clears it for others, and its owner's next statement is refused.
- The count is of the definitions that were made under the name, by which their repeats are told apart.

**Cost.** Two more small messages for a name that outlasts its request, and behind a pooler one `SET` for each change of hands. A direct client that sets `DateStyle` in a later request loses its name, and is warned.
A pooler that restores no parameter is not helped, so the manual puts the name inside `BEGIN` or beside its write.

**Test.** `PoolerTest`, with PgBouncer 1.18. No other pooler was tried.
