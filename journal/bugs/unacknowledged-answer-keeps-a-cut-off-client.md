# A cut-off client's old write landed after 54 s

**Found by** an independent tester (a model) of the admitted gaps.

**How it showed.** A client pipelined a write behind a query, was cut off, and wrote the key again through another node. When the link healed after 42 s, the old write undid the new one.

**Cause.** The 30 s rested on TCP keep-alives. Linux sends none while it has data for the peer, and retransmits for about 15 minutes.

**Fix.** `SilenceCheck` reads `TCP_INFO`, and closes a connection that has been silent for 30 s with a retransmission or a probe unanswered. `TCP_RTO_MAX_MS` keeps the probes of a full window at most 5 s apart.

**Chosen against.** `TCP_USER_TIMEOUT` also ends a live client whose window stays full, such as a paused subscriber.

**Test.** `SilenceCheckTest` checks the rule. Dropping packets takes a network namespace, so only `departed_clients_write_lands_late` shows the bug itself.

**Cost.** One system call for each connection every 20 to 29 s. Before Linux 6.15, probes of a window that has long been full are up to 2 minutes apart.

**Without epoll,** as on macOS, there are only keep-alives, and the old write still landed after 54 s. Java's own sockets cannot read `TCP_INFO`. Such a node now listens only on loopback, where no partition can hold a write back. `WithoutEpollTest` checks that.
