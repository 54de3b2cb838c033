# A new cluster never starts

**Found by** tests on a very loaded machine, in which a new cluster was twice not whole after 180 s. Those left no logs, so that they had this cause is a guess.

**How it showed.** Three to five founders got `SIGSTOP` at random, for up to 10 s each time, in their first half minute. In the 24th run roster 2 had two of five members up. No roster followed in the 160 s for which all five then ran undisturbed.

**Cause.** The founding needs every founder's promise. A promise stands for good, but the petition that comes with it lapses after 700 ms. If the last promise came while most founders stood still, the roster named only a minority.
The others had never been named, so from then on they counted as wiped, and a majority of wiped members may decide nothing.

**Fix.** The founding roster is drafted only while a majority asks for its seats. No later roster can leave a majority unnamed, since it takes a majority that is not blank to decide one.

| option | outcome |
|---|---|
| Wait for every founder's petition | Not built. Among hundreds of busy nodes, all may never be fresh at once |
| Let a process that has known roster 1 count as not wiped | Not built. A wiped founder begins with that roster too |

**Test.** `RestartTest.foundersThatStandStillByTurnsAllGetTheirSeats`. Its seed 35 failed without the fix.

**Cost.** None that was measured. The simulator injects no fault before the cluster serves, so its seeds could not find this. 1,500 simulated starts with pauses and stalls did not either.

**Wrong guesses.** That a returning node's shadow never kept up, or that a node waited out its two minutes after stalled links.
