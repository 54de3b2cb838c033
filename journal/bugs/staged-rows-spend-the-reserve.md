# A large write's rows spend the disk that is kept for deletes

**Found by** an independent tester (a model) of [staged writes](../staged-writes.md).

**How it showed.** A stage fitted, and six views of its rows did not. The move went on until no `DELETE` in the cluster had room.

**Cause.** Moves were let in as deletes, since a stage gives back what its rows take. That forgot the views.

**Fix.** New and changed rows of a table with views stop at the reserve, between any two pieces. So does staging.

**Test.** `CommittedStagesTest`.

**Cost.** Such a write then [showed in part](committed-rows-wait-for-disk.md) until there was room.
