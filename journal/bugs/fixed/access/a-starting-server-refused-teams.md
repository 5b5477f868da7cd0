# A starting server passed on every request but a team's

**How it showed.** Just after a restart, a query with `X-Scope-OrgID` got a 503 while a plain one was answered by a peer. 0.6 has it too.

**Found by.** An independent test of clients, on real processes.

**Cause.** The router looked the team up before the request could be passed on, and a starting server knows no teams.

**Fix.** A server that cannot look a team up passes the request on with the team's name, and the peer keeps it to that team. So does a cut-off server that has not heard of a new team.

**Cost.** None.

**Test.** `TestAStartingServerPassesOnATeamsRequests` in `internal/server/api`.
