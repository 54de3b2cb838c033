# `array_agg(DISTINCT)` gave values that no row had, and aggregates sorted by text

Found by two independent testers (models): one tried other systems' bug reports, and one compared answers with PostgreSQL.

**How it showed.** `30 days` was listed as `1 mon`, and JSON's `null` and SQL's NULL as one element. `10.0.0.1` came before `9.0.0.1`, also in a tie of `max_by`. A `char` sorted with its padding.

**Cause.** A list keeps each item as its sort text and then its own text. `DISTINCT` compared both, so the item had to be in canonical form. Networks, `jsonb` and arrays had no sort text.

**Fix.** `SortText` covers every type that has an order. Under `DISTINCT`, items with one sort text are one, and the first is listed as it is stored. Only views and queries have aggregates, and the upgrade rebuilds views.

**Test.** Four lines of `arrays.sql` in `AgainstPostgresTest`, which were seen to fail. `RandomArraysTest` compares the order for each type.

**Cost.** A list of networks, `jsonb` or arrays now stores a sort text for each item, and so does `max_by` of a network or a `jsonb`. For `jsonb` that is about twice its text.

## The tie of `max_by` came back

A [later fix](keeping-an-order-made-rows-too-large.md) took documents out of all ties, since the sort text of a large one passed the limit of a text. So `max_by` gave 9 over 10 again. A rerun of the testers' scripts showed that.

A document of up to 10,000 characters now breaks such a tie. `UnaskedOrderTest.aPickTakesTheExtremeDocumentOfATieAndRefusesNoLargeOne` failed without that. It replaces a case that asserted the bug's plan.

Longer ones still went by their texts, as the known issue `large_documents_tie_by_their_texts`. Now every document breaks a tie by its `JsonSortKey`, which is about as long as it is and needs no tree. That key does not count towards the limit of a text.
The same test now has documents of 900,000 characters, and `aPickBreaksATieOfDocumentsAsTheyAreSorted` compares the key with the order of `jsonb`. The script failed before, and passes now.

A pick of a long document now holds about twice its text, and up to 3.3 times for a list of small numbers. That is by the encoding, and was not measured.

| option | why not |
|---|---|
| An ordered set of the documents | A one-off query would hold all of them, and not only the best |
| The `max` of a JSON array of the key and the document | Each row's comparison would read the whole of the best document so far |
