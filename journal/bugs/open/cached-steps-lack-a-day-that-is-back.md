# A rule's cached steps lack a given-up day that has been put back (open)

**How it showed.** A rule without an archive was read while a given-up object was away. Once that was back, the rule's samples were whole, and its steps were not. They stay so until they leave the cache. In the test, a minute without a reader was enough for that. The answer warns, as all about that day do.

**Found by.** A developer, while [fixing the same in archives](../fixed/recording-rules/an-archive-lacked-a-day-that-was-back.md).

**Cause.** Cached steps are dropped by revisions in the log, and an object's return is none.

**Fix.** None was built. Not to cache steps that read such a day would have every reader evaluate a 30-day window anew, for 30 days after a real loss.
The scrub could survey given-up objects, and put their return in the log as a revision.

**Test.** `TestCachedStepsFollowAGivenUpDayThatIsPutBack` in `ruler` is expected to fail.
