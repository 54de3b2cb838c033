# A promotion began a routing term for a round that nobody needed

**Found by** a run on 120 real nodes, ten to a machine.

**How it showed.** A freeze of one machine cost every client 12 s, a kill 9 s, and the return of the killed nodes 10 s. Each time some node logged that it "asks all shards to send again, because nobody keeps what it lacks of epoch N".

**Cause.** We first took that at its word, and thought that 3 s of keeping were too short for busy machines. But the epochs were over 25 s old, and had long been finished everywhere. They lay just before the start of the last routing term.
A spare that lagged then had run them late, and sent its rows on the new trees, where no owner sent those epochs again. So their rounds stayed open for good. After the first promotion, the new owner answered the asks for them with "gone", and the askers believed that they were stranded.

The simulator's spares had never lagged at the start of a term, and its quiet clusters begin their last term before any load.

**Fix.** A spare sends nothing before the term's first live epoch. An owner asks for a term only if it still needs the round (`Epochs.needs`), and only 300 ms after the first "gone".

**Test.** `NeedlessTermTest`. Its first form passed without the fix: no checkpoint may pass in between, and a hop must have three places.
