# An event stream's client forgot its position

**Found by** an independent tester (a model), with `httpx-sse`.

**How it showed.** A client resumed with `Last-Event-ID`, and lost its link again just after the event `columns`, or got only an event `failure` during an outage. Its next request had no id, so it got a snapshot,
which looks like any other version. Rows that had been deleted meanwhile stayed in its copy, with no error.

**Cause.** By the HTML standard each stream starts with an empty id, and every event copies the stream's last id to the client's position. Those two events had none. Browsers start with the old id, which hid it.

**Fix.** `Events` keeps the client's position, from `Last-Event-ID`, `?after` or the last `progress` row, and both events state it. With `?snapshot=false`, `columns` has the version at which the stream begins.
`discard` has no id. It never comes first, and a program that takes any event with an id for a version would apply its rows.

**Tests.** `HttpTest.theFirstEventOfAStreamKeepsItsClientsPosition` and `HttpsTest.anEventSourceIsAskedToRetryWhileItsNodeDoesNotKnowItsUser`. The follower of `dunlin chaos` now keeps its position as the standard says.
