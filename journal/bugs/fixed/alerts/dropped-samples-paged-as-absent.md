# A series whose samples had been dropped for room paged as absent

**How it showed.** On a real server at its `--retention-bytes`, `absent(x offset 270m)` fired, though x had never missed a sample. So would `absent_over_time(backup[1d])`, once the last backup's sample had gone.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Dropped samples are [a hole for rules](../recording-rules/rules-ignore-what-no-producer-lacks.md), but no hole holds back a question about presence.

**Fix.** Such a question is unknown while over a tenth of what it reads was dropped before its time, as it is after a restore. A plain `absent` that finds its series is still decided.

**Test.** `TestASeriesThatWasDroppedForRoomIsNotAbsent` in `internal/ruler`.

**Cost.** If the series really is absent, the page is `VouchRulesUnknown`, and not the rule's own.
