# An episode that lay in unknown steps never paged

**How it showed.** A host was cut off for 200 s, and was too hot for 100 of them. Its backlog arrived, and nobody was paged. So it was for a total that was too low during a gap, once the gap was joined up. A `for` that had paused could also run out of true steps.

**Found by.** The project's own developers, by reading.

**Cause.** A step is decided once. One that was unknown and turned out true was only listed as a correction, and a gap that was joined up caused no review at all.

**Fix.** A review that finds such a step plays the last 15 minutes again for that series. An episode that is over goes to the outbox, unless its alert has fired since it began. The ledger checks that too, so two servers cannot both raise it. A rule is also reviewed when it has stopped holding a result back.

Rewinding the rule's state was the other way. It would have changed `ALERTS` under cuts that had been given out.

**Limits.** No such page rests on a partial group. Rules on `up` or on presence are left out, since the roster remembers only the last excuse for a host's silence.

**Cost.** One more range query for each review that finds such a step, and a new kind of record in format 7.

**Tests.** `TestAnEpisodeOfAHostThatIsCutOffPagesOnce` and `TestAStepInAGapIsDecidedAgainOnceThatIsJoinedUp` in `internal/ruler`.
