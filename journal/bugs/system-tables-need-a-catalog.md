# `dunlin.shards` failed on a node with no catalog

**How it showed.** `CopiedFoldersTest` got `57P03` where it asks a restarted node whom the cluster waits for. By hand it failed every time.

**Cause.** With schemas, `dunlin.shards` was first looked for among the users' relations, which needs the catalog. No release has this.

**Fix.** A name in one of the system's schemas is not looked for there. That test is unchanged.
