# Series that had ended came back beyond their team's limit

**How it showed.** A team with `--max-series 100` had 900 open series, after its targets had ended in turn and all come back.

**Found by.** An independent tester, on real processes.

**Cause.** An ended series gave its room back, but only one that the roster did not know asked for room.

**Fix.** A sample that opens a series again asks too, and is named as `limited` if there is none. A failing series has not ended, so a target that recovers is not refused.
Servers take some seconds to count an ending. Until then the shard keeps that room for series that come back, or a team near its limit would lose samples to each short break.

**Cost.** While some team has a limit, a piece with an ended series is not gathered. Records of format 6 are applied without the new refusal.

**Test.** `TestASeriesThatHasEndedDoesNotComeBackBeyondItsTeamsLimit` and `TestATeamAtItsLimitKeepsTheRoomOfSeriesThatFailOrEndBriefly`.
