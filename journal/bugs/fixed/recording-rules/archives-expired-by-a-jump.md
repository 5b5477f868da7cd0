# A jump of the clocks expired the archives of recording rules

**How it showed.** Raw samples outlived a jump that the cluster had followed, but the first record of the alerts' log after it dropped every archived step that then seemed too old, and the files were deleted. Also, eight reboots made the clock forget a jump, however long.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The ledger expired archives by the latest time on any record. The clock kept only its newest leaps.

**Fix.** Each record has its writer's leaps, and expires archives by its own time less those. The clock forgets its shortest leap first.

**Test.** `TestALeapOfTheClockExpiresNoArchive` in `internal/ruler`, and `TestRebootsDoNotMakeALongLeapForgotten` in `internal/clock`.

**Cost.** Archives are kept longer by the time that the whole cluster was off. After a leap, each record has up to 400 bytes more, before compression, which format 4 ignores.
