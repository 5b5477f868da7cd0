# A collector that is killed just after an outage of the servers counts as missing at a step that it has sent (open)

**How it showed.** Seed 13100425 of `TestAnUntidyFleet`, one of about 10,000. Both servers crashed, and a collector was killed half a minute later. One step for which its samples were saved was withheld, since another host was limited then.

**Cause.** An absent producer is missing from its seal on. This one's was from the time of the crashes, 14 s before its newest saved sample. The oracle allows for 10 s before a collector falls silent, and for no outage before that.
Why the seal was not further on was not found out.

**Fix.** None was tried. If the collector had sealed no more, then the roster cannot know that the step is complete, and it is the oracle that must allow for the outage. The host is absent and rightly named, and no value is wrong.

**Test.** `TestAStepThatAKilledCollectorHasSentIsNotWithheld` in `tools/sim`, which is expected to fail.
