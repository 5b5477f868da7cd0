# A cut was called expired while the server that kept it was away

**How it showed.** Two servers had restarted, and the third was paused. A query at a cut got a final `cut_expired`, and was answered once the third was back.

**Found by.** An independent tester of the core, on real processes.

**Cause.** One peer's denial was taken for that of all.

**Fix.** If a cut is young enough, and this server merely does not keep its positions, every other server must deny it too. Until then the refusal is `unavailable`.
Age, a restore and a deletion end a cut on all servers alike, so those stay final while one is down.

**Cost.** While a server is down, a cut that restarts have ended gets a 503 for the rest of its 15 minutes.

**Test.** `TestACutIsNotGoneWhileAServerThatMayKeepItIsAway` in `internal/server/api`.
