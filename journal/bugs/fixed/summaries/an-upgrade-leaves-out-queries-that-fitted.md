# An upgrade leaves out declared queries that fitted

**How it showed.** 0.6 served 8,000 declared queries in 512 MiB with room to spare. After an upgrade 1,485 were left out, and refused with `source=summary`. No release had this.

**Found by.** An independent test of the changes to memory.

**Cause.** What was saved was held to 1.25 times [the share for new sets](the-plan-has-no-share-of-memory.md), however empty the server was.

**Fix.** Saved sets may take 40% together with the rules' queries, which are fitted first. That is about what 0.6 served before its memory was short. All 8,000 stay.

**Cost.** A server with far too much saved keeps more of it. A further set is still refused beyond 20%. Beyond 40%, only the log and `vouch_plan_left_out_queries` say that queries are left out.

**Test.** `TestSavedSetsTakeTheRoomThatRulesLeave` in `internal/promql/plan`.
