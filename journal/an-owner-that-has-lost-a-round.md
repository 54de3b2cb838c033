# An owner that has lost a round

## The problem

[On 800 nodes](where-the-time-goes.md#what-the-turns-showed) one owner lacked a round that nobody kept, and asked for a routing term. Subscribers then had no version for 45 s.

That run's logs are gone, so the cause is argued. A runner kept its hops within 1/32 of its heap, which was 80 MB there. We put that at 10 to 20 s of the load, and a checkpoint takes several seconds by itself.
Spares hide an owner that lags, so nothing else kept it within that window. And its links do not lag alike: the word that a part is gone may come on a quiet one, while the part still waits on another.

## What changed

`LostRoundsTest` makes one owner of four lose all exchange messages for 1.2 s, under heaps of 32 MB.

| written meanwhile | before | now | by which change |
|---|---|---|---|
| 2 MB | a routing term | it fetches the rounds | Rounds after the last completed checkpoint may take 1/8 of the heap. They now count in the memory accounts, so caches give way |
| 6 MB | a routing term | a hand-over, and no result waits 0.5 s | An owner whose spare has finished the lost round's epoch asks to be marked slow at once |
| the same, and both spares are killed | a routing term | the same | |

It first waits 1 s, since the part may still come. If no roster has moved the shard after 15 s, it asks for the term after all.

| option that lost | why |
|---|---|
| Keep every round until its checkpoint, and hold writes back for the memory | One lagging owner would again stop everybody |
| The owner starts over from a checkpoint, as a spare does | It alone saves the shard's checkpoints, so no later one comes until it has given way |
