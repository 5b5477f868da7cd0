# A named outage turned clean once two collectors had let its target go

**How it showed.** Two collectors had 20 targets with `honor_labels`, which failed for 35 s and were then removed from both. A step inside the outage became a clean 0 for about half of the hosts.

**Found by.** A tester of [the same fix for stamped series](an-outage-ended-with-a-federated-host.md).

**Cause.** The series got no marker at the end of the outage, so the producer was retired as of its beginning.

**Fix.** It is retired no sooner than the end of the last failure of any of its series.

**Test.** `TestAnOutageStaysNamedOnceTwoCollectorsHaveLetItsTargetGo`.

**Cost.** It is part of format 5.
