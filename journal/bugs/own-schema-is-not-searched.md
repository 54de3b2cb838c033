# A user's own schema is not searched

**Found by** an independent tester (a model) of SQL's answers.

**How it showed.** The user `admin` had `admin.limits`, and her `DELETE FROM limits` emptied `public.limits`.

**Cause.** The default `search_path` lacked `"$user"`.

**Fix.** It is PostgreSQL's. As there, a schema that she may not use is skipped. A name in a URL is still one in `public`, so no feed changes its table.

**Not changed.** A name that is found past the first schema has the catalog confirmed, which would have added a round trip to every statement of everybody. So the default path leaves out a schema that this node does not know.
A [later fix](read-misses-a-new-own-schema.md) covers a node that has not heard of it.

**Test.** `SchemasTest.aUsersOwnSchemaComesFirstInSqlOnceSheMayUseIt`.

**Cost.** A user who has such a schema pays that round trip for names in `public`, and her new relations go into her schema.
