# Passwords can be guessed at any rate

**Found by** a tester (a model) who went through the docs' admitted gaps.

**How it showed.** 300 wrong passwords on one connection at a time were all judged in seconds.

**Cause.** Nothing counted them.

**Fix.** Each address has an account for each user. After ten wrong passwords, one is judged each second. The wait comes before the verdict, since a guesser would hang up on a delayed no.
Waiters take turns, so a client that loops on an old password delays one with the new by a second. An HTTP connection that has shown its password does not wait again.

**Nobody keeps the administrator out.** A lock on a user would let anybody do that, so accounts are by address too. The password of `admin` is random and cannot be guessed, so the right one never waits, even from the guesser's address.
HTTP's slow checks had one queue, which a crowd could fill. Each address now has its own, and another for `admin`.

**Tests.** `GuessesTest` and `LoginTest.guessesWaitAndTheAdministratorStillLogsIn`. Both failed with the wait taken out.

**Cost.** Behind one address, such as a proxy's, several guessers at once can keep out the user whom they guess at, unless that is `admin`. Each node counts by itself, and forgets at a restart.
