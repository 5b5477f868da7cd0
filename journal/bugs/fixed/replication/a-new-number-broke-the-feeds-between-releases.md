# A new number would have broken the feeds between 0.6 and 0.7

**Found by.** A reading of every change since 0.6 for missing gates, before any release had it.

**How it would have shown.** During a rolling upgrade, no mirror could follow a replica of the other release, and no replica could take the other's summaries.

**Cause.** `slabs.Stepped` got a fourth number while format 8 could still change. Two dozen rules of the roster were changed in the same way, so replicas of the two releases would have differed for good.

**Fix.** The number is sent only once the shard is in format 9, and a reader knows from the message whether it is there. The rules have gates.

**Cost.** Until the upgrade is finalized, a rule that is asked during a backlog may have to mend its step, as in 0.6.

**Test.** `TestProgressInFormat8IsAsItsReleaseHasIt` and `TestEitherReleaseMirrorsTheOther`. `TestTheLastReleasesLogsGiveItsCheckpoints` holds the rules.
