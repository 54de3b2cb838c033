# Late results after a subscriber changes nodes

A checker under faults saw results come 5 to 7 s late, just after a subscriber had gone to another node. Its record was not kept.

One run tried to repeat that, with four nodes on three busy cores and 20 writes a second. Three subscribers went to a random node every second, and resumed with `AFTER`. One node was killed, started again, and paused for 6 s.

| subscriber | worst row |
|---|---|
| two that chose among all four nodes | 5.3 s late |
| one that chose only among the three that stayed up | none over 1.5 s, though one first answer took 1.9 s |

Each row over 2.2 s late followed a visit to the faulty node. While that was starting or paused, it held the subscriber for 2 to 5 s, and then gave `57P03`. The next node gave the missed rows within 0.6 s.

That wait is the documented one of any statement on a node that is catching up, and the promise of 2 s is for a healthy cluster. So this showed no fault in resuming.
The Java client avoids the wait, since it uses only nodes that say they are ready. Other clients can ask `/readyz`.
