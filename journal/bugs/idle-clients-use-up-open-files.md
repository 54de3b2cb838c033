# Idle clients use up a node's open files

**Found by** two independent testers (models), of durability and of stress.

**How it showed.** Under a limit of 1,024 open files, 900 idle sessions stopped a node at its next checkpoint.

**Cause.** Connections were bounded by the heap alone.

**Fix.** Each protocol, and the connections that have yet to log in, get a sixth of the process's limit at most.

**Test.** `OpenFilesTest`.

**Cost.** Under that limit a node takes 170 sessions of a protocol.
