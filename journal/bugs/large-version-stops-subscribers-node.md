# A large version stops its subscriber's node, and nobody can resume across it

**Found by** an independent tester (a model) of the clients.

**How it showed.** Three corrections of 700,000 rows under one subscriber ran nodes out of heap. A resume across one such version got `54000`.

**Cause.** A version came whole to the subscriber's node, by its feed or as one answer, and was paired whole.

**Fix.** A shard with too many changes sends only a note. Subscribers then fetch that version in slices by the hash of its key, as they read them.

**Tests.** `LargeVersionTest.aLiveSubscriberAndOneThatResumesBothGetItWholeAndPaired` fails without the slices, and without the note. At first it passed without the note, since its subscriber read at once. It now leaves two versions unread.
A third of the simulator's seeds take this path for nearly every version.

**Cost.** A shard decodes such a version once for each slice and subscriber. Deletes come first only within a slice. The question for changes has a new form on the wire.
