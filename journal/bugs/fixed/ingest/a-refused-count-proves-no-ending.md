# A target with a refused `up` was named if it recovered with fewer series, or was removed

**How it showed.** A team's token could not write a target's `up`. The target failed, and came back without one series. Answers named a `gap` for five minutes.
And if two teams had such a target under one `instance` and job, one's removed target was named as `failing`.

**Found by.** An independent tester, on real processes.

**Cause.** Only the scrape's count of samples proves that the series has ended, and is not in a stalled queue. That count was refused with the `up`.
And since labels cannot point to such a target, every one of the producer's was asked about each series.

**Fix.** The gateway passes the count on with the turns. A series that shares a timestamp with such a target of its own team goes by that, and by no target without its timestamps. Nor does one team's target succeed another's.

**Cost.** Format 7 has a count in turns and in checkpoints.

**Test.** `TestATargetWithARefusedUpMayComeBackWithFewerSeries` and `TestAnotherTeamsRefusedUpDoesNotSpeakForARemovedTarget`.
