# A deletion missed the summaries whose samples the retention had dropped

**How it showed.** A planned range was longer than samples were kept. A series that only the summaries still had was deleted with a 204, and stayed in every answer.

**Found by.** The outside review of 0.2.

**Cause.** A deletion was listed by the series that the raw store found, and not at all if it found none.

**Fix.** One that reaches back before the horizon is also listed by its matchers. That list is in no checkpoint or verdict, so replicas may differ in it.

**Test.** `TestADeletionReachesSummariesThatHaveOutlivedTheirSamples` in `storage/shard`.

**Cost.** Summaries that the matchers cannot rule out are computed again, and so lose what else they had from before the horizon.
