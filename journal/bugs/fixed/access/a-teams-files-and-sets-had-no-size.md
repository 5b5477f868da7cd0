# One team's files filled every server, and its sets locked the others out

**How it showed.** 200 files of comments took a server of 512 MiB to 1.7 GiB. 77 long queries used up the room of all declared sets.

**Found by.** An independent test of teams and bad input.

**Cause.** A team's limit counted rules and queries, but no bytes. The states that are kept for cuts held every replaced file whole.

**Fix.** A team has 32 MiB for each. States for cuts keep no sources, and only files with recording rules. The rules of those are still kept for each edit while cuts last.

**Test.** `TestATeamsFilesAreBoundedEvenWithoutRules` in `internal/ruler`, and `TestATeamsSetsStopAtItsOwnLimit` in `internal/server/api/planapi`.

**Cost.** A team with more needs a higher `--max-rules` to grow. Several teams together can still reach the limits of the cluster.
