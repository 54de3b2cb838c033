# A guest that keeps pausing never stands aside

**Found by** an independent tester (a model) of guests and membership.

**How it showed.** A guest ran for 20 ms in each 620. After 90 s it still took part, and every write and read elsewhere waited half a second.

**Cause.** A node marks itself slow when versions blame it. Only owners hear whom they blame.

**Fix.** With each epoch, a host tells its guest how long versions have waited for it above all. A guest must also have lost 40% of its event loop's time, where 5% is enough for an owner, since it is blamed for its link and its clients' work too.
Half was tried first. That took over 15 s for a guest that stands still for four fifths of the time.

**Test.** `GuestsTest`.

**Cost.** Eight bytes for each guest and epoch. Such a guest's own clients get `57P03` while it is marked.

**Since then** no epoch waits for a guest, so [a guest is no longer marked](../slow-machines.md#which-nodes-are-marked-slow), and the eight bytes are gone. `GuestsTest` now shows that it stays and costs no roster.
