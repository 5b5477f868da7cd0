# Exports, remote read and `/federate` left out another site's results in silence

**How it showed.** Vouch recorded a name, and an edge sent only its own result under it, with `site="edge"`. An export of everything had none of those samples and succeeded. Remote read's certificate was clean, and so was a scrape of `{job="shop"}`. No release had this.

**Found by.** An independent test of [the fix for copies](the-ways-out-count-a-recorded-name-twice.md).

**Cause.** That fix cut whatever may be a copy, also for a selector that takes any name, where a query keeps it. And it left no note.

**Fix.** A selector that takes any name leaves out nothing, as in a query. For any other, `Selection.survey` lists the series that are cut. They are gaps, so an export names them and fails, and they fail the check `complete` in remote read's header.
The same goes for what was sent under a `vouch_` name. `/federate` has a query's warnings already.

**Cost.** [A selector that takes any name has true copies again](any-name-has-a-copy-too.md). What was sent under a selected recorded name is read once more, which was not timed. A Prometheus does not read the header.

**Not chosen.** Cutting only the sure copies, whose sender sends the inputs too. That goes by the newest rosters, so one cut could give two replies.

**Test.** `TestAWayOutHasWhatWasSentOrSaysThatItLacksIt` in `internal/server/api/promapi`.
