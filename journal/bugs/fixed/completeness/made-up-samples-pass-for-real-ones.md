# Samples that Vouch made up displaced real ones, and faked spikes

**How it showed.** A first OTLP point that was retried after the second got a 400, and a clean `increase` was 1,000,120 for 120.
A restart without downtime gave 1,066,605 for 180. The backlog of a stalled series was refused where the roster had put a stale marker of its own.

**Found by.** An independent tester, on real processes.

**Cause.** A gateway's start zero and the roster's marker were stored like what a sender had sent. The first value for a time stayed, whoever had made it.
Nothing looked whether an earlier process had counted on after the zero.

**Fix.** The gateway marks its zeros, in version 7 of a batch. The roster stores one only if its time is free and the series does not fall between it and its point. Leaving one out is no refusal.
Each producer has a ledger of what was made up, for `--max-late`. A later sample that refutes one deletes it, so the result is the same in any order.
The zeros of an older gateway are still guessed, and keep the old behaviour.

**Test.** `TestAStartZeroDisplacesNoPointAndAddsNoEventInAnyOrder`, `TestAStartZeroGivesWayToAPointOfTheSameExport` and `TestASampleReplacesTheMarkerOfAScrapeThatSeemedToLackIt`.

**Cost.** The ledger takes 24 bytes for each such sample, and has at most four for each series, and 1,024 besides. A deletion ends the earlier cuts of queries that read that series and time, and starts a new head in the raw store.
When 4,000 producers each had ten zeros deleted, that round took 17 s and 50 s in two runs on a busy machine, and the next 9 s and 29 s: each read went through all tombstones for each head.
It now takes only its bundle's, and one run took 10 s and 3 s, where a plain round took 3 s.

**What would not do.** A plain revision changes old cuts, since masks hide only additions. Guessing zeros from a batch's shape would delete a real first point of 0.
