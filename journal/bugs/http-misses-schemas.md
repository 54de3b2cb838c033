# HTTP and the console cannot reach a schema

**Found by** three independent testers (models): of the clients, of users and grants, and of the console.

**How it showed.** `POST /v1/tables/risk.limits/rows` and `GET /v1/subscribe/risk.limits` gave `404`. With `?search_path=risk`, the stream named the key of a namesake in `public`, so a copy kept by that key lost rows. The console could not list, explain or follow such a relation.

**Cause.** Each quoted the full name as one identifier. The stream looked its key up a second time, by the name in the URL.

**Fix.** A name is split at its first dot if such a schema exists, since a name in `public` may have a dot too. The stream is told which relation was bound.

**Tests.** `SchemaUrlsTest`, and the console's case "a view outside public is listed, explained and followed".

**Cost.** A request for a dotted name in `public` first confirms the catalog. Not measured.
