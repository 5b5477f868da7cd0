# A gateway that came and went kept a dead host from paging

**How it showed.** Ten hosts pushed from one address, and one died. Their gateway was paused for 5 s in every 20, or its link to one server was down for 6 s in every 20. Nothing paged in 150 to 180 s. Without the fault, the host paged in about 35 s.

**Found by.** The tester of [the fix that caused it](own-trouble-pages-healthy-hosts.md), on real processes.

**Cause.** When a gateway went, every host behind it that was still excused was taken to have been waiting for it. So each flap renewed the excuse that the last had left. Each report also began the gateway's 90 s afresh.

**Fix.** `Roster.wasWaiting` asks that the host was heard in the 30 s before the gateway went, or that its excuse was still being renewed after that, as by a refusal. Servers that miss a gateway in overlapping turns would meet the second condition for ever, so it holds only for a host that was heard in the 10 minutes before.
One short bound on the time since a host was heard would have paged healthy hosts whose gateway dies after refusing them for some minutes.

**Cost.** Flaps just after a host's death still delay its page. Healthy hosts can page before two minutes are over if their gateway dies again before they have pushed, or dies after refusing them for 10 minutes.

**Test.** `TestAGatewayThatGoesRenewsOnlyTheExcuseOfAHostThatWasWaitingForIt` in `internal/ruler`.
