# A pushed target that failed at a new address was a clean zero

**How it showed.** A Prometheus pushed 12 targets. Discovery gave them new addresses with the same labels, and those failed. A minute later `sum(load) or vector(0)` was a clean 0 for 4 to 6 of them, while `up` was 0. If the new address hung, or came 10 s later, it was nearly all.

**Found by.** A tester of [the same fix for `honor_labels`](pushgateway-failure-at-a-new-address.md).

**Cause.** The old address's markers have the time of its own next turn. A failure explained only markers from its first zero on, so earlier ones were taken for endings, though no scrape had succeeded since.

**Fix.** A failure that begins out of turn also explains its target's markers after the `up`'s sample before, and those of that very time if it was a marker. If that marker had ended a failure at the old address, the two count as one. It now keeps the time of that sample for a host's token too.

**Test.** `TestAPushedTargetThatFailsAtANewAddressIsNamed`, and `TestWhatEndsAroundANewAddressIsNotNamed` for what must stay clean.

**Cost.** It takes format 5. A target that is removed, and comes back failing within three intervals of its markers, is named for the time between too, as a pod may be that restarts under its name. Answers for that time are clean until its first zero has come.
One that comes back failing later than that is a new target that has never had those series, so only its `up` shows it.
