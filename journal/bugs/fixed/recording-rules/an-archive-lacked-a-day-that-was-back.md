# An archive kept the partial totals of a given-up day after its object was back

**How it showed.** One shard's object was missing and was given up. A rule archived a count of 2 for 6 hosts. Once the object was back, queries gave 6, and the archive still gave 2, with the day's warning.

**Found by.** An independent test of the operator's tools.

**Cause.** Archives follow revisions in the log, and an object's return is none.

**Fix.** Each server counts the samples again behind the blocks that read a given-up day, one block at a time. One that has gained some is revised, as after an import. A day that has moved again gets one more round.
That alone archived the same totals again, from cached steps. So such blocks are now evaluated on the exact path.

**Cost.** While a day is given up, up to 2% of the time of one query on each server, with its reads of the bucket. A return may take long to find among many archives.
It is missed if the day moves again and all servers restart before a round has found it. What senders pushed under a rule's name is not counted. [Rules without an archive](../../open/cached-steps-lack-a-day-that-is-back.md) can still lack the day.

**Test.** `TestAnArchiveFollowsAGivenUpDayThatIsPutBack` in `ruler`.
