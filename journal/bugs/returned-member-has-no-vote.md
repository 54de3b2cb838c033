# A member that has lost its vote cannot help when it is back

**Found by** an independent tester (a model) of the operator's tools. The fix of [a dead member that blocks a restart](a-dead-member-blocks-a-restart.md) caused it.

**How it showed.** One node of five was paused for over two minutes. Two others died, one after the other, and the first ran again. Three of five were up, and nothing was served. With a drain in place of one death, the returned node waited to join.

**Cause.** Four voters bear one failure, where five bear two, and only a majority of the voters can give a vote back.

**It is open.** Nothing is lost, and the return of a failed voter ends it.

**Tried, and undone.** Once only three members were up, they gave the votes back. Both of the tester's cases then passed. Another independent tester (a model) stopped the four live nodes in turn, as for a backup. The first stop gave the dead member its vote, and the next start waited for it.
So did one restart with a second member down. Giving the votes back only after a delay would mend neither case for sure.

**Why no rule covers both.** Say E has no vote, and A, B and the returned E may go on all the same. Later A and B get folders from before that. A, B, C and D then have just the disks of a cold start while E had no vote.
If they go on without E there, they lose what E has here. So in any state of the roster, either a cold start waits for E, or E's return cannot make a majority.

**Weighed in a second look, and not built.**

| option | why not |
|---|---|
| Let A, B and E go on, and mark that roster as a revival | It is the loss above, with a stop once the branches meet. A wait that loses nothing is better |
| Keep every vote, and let a node that was stopped cleanly say so on its disk | That frees a planned stop from waiting for E. After a power cut, or two kills, the cluster would wait for an operator again, which was the first bug |
| Give E its vote back when a drain leaves three voters | Every cold start of those three would then wait for E |

The nodes' logs said only that they lacked a majority of four members. They now name the voters, and say that the others do not count.

**The choice.** A dead member and a planned stop are far likelier than three members down at once, of which the longest absent returns first. So a member stays without a vote until the voters take it back.

**Tests.** `RemovalTest.aMemberThatHasLongBeenDownBlocksNoStartAfterTheOthersWereStoppedInTurn` fails with the undone change. `nodesThatLackAVoterNameTheVotersAndGoOnWhenOneIsBack` holds the way out. The known issue `returned_member_has_no_vote` shows what is left.
