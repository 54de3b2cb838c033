# A dropped user's sessions stayed, and one user could lock everybody out

Found by an independent tester (a model) of users and grants, and a reviewer (a model) of what the manual admits.

**How it showed.** 45 s after `DROP USER`, her 256 idle sessions were open, and `admin` got `53300`.

**Cause.** A login was checked only when a message came, and all clients shared all seats.

**Fix.** Each user's seat looks twice a second, and ends her input if she is dropped or barred. Four seats of each protocol are for administrators.

**Test.** `UsersTest.aBarredUsersIdleSessionsEnd` and `SeatsTest`.

**Cost and what else was tried.** A virtual thread for each user's connection. A new password still ends an idle session only at its next message: the look would race with a session that sets its own.
