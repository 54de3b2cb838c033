# A broker that advertised a web server's port ran the node out of heap

Found by an independent tester (a model) of the known bugs.

**How it showed.** `CREATE SOURCE` stopped its node, with 1 GB of heap.

**Cause.** Kafka's client reads `HTTP` as a length of 1.2 GB, and allocates it. `Knock` tried only the addresses that the user gave.

**Fix.** `AnswerLimit` sets the limit that the client's selector has, to 128 MiB or a quarter of the heap.

**Test.** `AnswerLimitTest`, which failed with the limit left unset.

**Cost and what else was tried.** The client has no setting for it, so this sets a private field, and every test of connectors fails if a new version renames it. Knocking at the advertised addresses too would miss a broker that changes its own while a source runs.
