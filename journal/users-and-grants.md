# Users and grants

## The problem

Analysts define views on a cluster that holds payments. They must not change each other's views, or read what they were not given. Unlike in PostgreSQL,
a materialized view goes on computing and a subscription never ends, so a check at the start of a statement is not enough. Nothing here was chosen by timing.

## Where a definition is judged

| option | outcome |
|---|---|
| In the session, before it is logged | Two analysts who send `CREATE OR REPLACE` for one new name both pass, and one replaces the other's. So does a definition that races a revoke |
| **Where it is applied, by the author's id in the log** | Every node gives the same verdict. The gateway runs the same check first, so that refusals do not fill the log |

Rights are kept by a relation's name, since a view's id changes with each replace and a view that is building is in no catalog. Users have ids that are never used
again, so a new user of an old name inherits no session, grant or write id.

## Reading through views

| option | outcome |
|---|---|
| The reader needs rights on the tables | No way to share a total without its rows |
| Check the author once, at creation | After a revoke, her view is still a live feed of the table |
| Suspend or drop her views at a revoke | A slip destroys state that took long to build |
| **Check the owner's rights on each read** | A grant brings the view back at once. The walk is repeated only when the catalog has changed |

Only administrators grant. Otherwise an analyst could hand a table to anybody as `SELECT *`.

Three ways round this were found by reading, and each has a test or a rule:

- `SUBSCRIBE ... AFTER` looks back across a replace, so an owner who lost a table could swap in a harmless query and read the history. A replace takes the right to read the last version.
- A cursor could wait out a revoke until the relation, and its grants, were dropped. So a dropped relation gives no more rows.
- A plain view over `pg_matviews` would come to read a later view of that name, which was not among its checked inputs. A stored text now finds only the inputs that it was defined with.

## Logins at a node that is behind

Confirming the catalog at each login would let a stranger make a node ask every shard. So a node goes by the catalog that it has, and a session is tied
to the verifier that it logged in with. It ends once the node hears of another, which is why a new password ends other sessions.

## An unknown name on a node that looks ready

Without credentials, a name that is no user's is an administrator. A recovering node already asked the cluster before it said so, and a unit test covered that. With real processes we paused a node, let it be
voted out, created a user, and connected as that user while the node woke. One read in three got the table: for a moment the node still believed itself ready. Now every node confirms its catalog for an unknown name. It starts as the client connects,
so a first statement seldom waits.
