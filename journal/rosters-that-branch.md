# Rosters that branch

## The problem

The vote allowed for a minority of old folders, counted in the roster that the voters had. After growth that is too few: two folders of five, put back to when there were
three members, are a majority of that roster. With the third founder, who had been away, all of the old cluster was present, and it went on. The higher roster number then won.

## Options

| option | outcome |
|---|---|
| Allow for one fewer than a majority of old folders, in place of a minority | Built. It changes only even sizes. Four nodes then wait for the fourth after two have restarted |
| A full house does not count if a majority has empty folders | Built. The first try failed `FaultsTest`: founders that lost power between their vote and the second roster looked emptied, and a new cluster waited for ever. A folder that has the first roster now counts as an old one |
| A join must be stored by three old members | Built. A majority of four or more is three already, so only a cluster of three is affected. Two failed folders can then never hide a later roster |
| Mark each roster whose vote trusted restarted members, and compare marks | Built, as `Descent`. A hash chain of all rosters would grow with every failover, and this grows only with cold starts |
| Listen before such a vote, for longer than the cluster takes to call its absent members | Built. It ends the cases in which the real cluster can be reached |
| Let the revived nodes take the real roster by themselves | Not built. It would discard what they had acknowledged meanwhile, in silence |
| Wait for addresses of `--join` that are not members | Not built. Founders keep their first list, so it would help almost nobody, and drained nodes would block a start |

## What no fix can reach

Take a cluster of A, B and C. In one run it loses power, and the three start again. In another it grows to seven, A, B and C get their folders from before the growth, and the network keeps
the other four from them. The three have the same disks, options and messages in both runs. In the first they must go on, or no cluster would survive a power cut. So they go on in the second.

It takes three folders that are old or were given up, and a partition or an outage of every later member. What can be done is to stop at the first contact, and keep both branches' files.
