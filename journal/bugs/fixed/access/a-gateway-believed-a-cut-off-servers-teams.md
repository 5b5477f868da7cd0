# A gateway refused samples by a cut-off server's teams

**How it showed.** A team's selector was widened while the server that a quiet gateway preferred was cut off. Pushes of the new series got a 403 for as long as that lasted, and Prometheus dropped them. 0.6 has it too.

**Found by.** An independent test of clients, on real processes.

**Cause.** A server gave gateways its list of teams without confirming it. Only a batch would have moved the gateway to another, and a refused push sends none.

**Fix.** Before a gateway refuses series as not a team's, it needs a list that a majority has confirmed within the last second. If the team has changed, the push is judged again. If no list can be confirmed, the push gets a 503.
Servers and gateways of 0.6 confirm nothing.

**Cost.** While some team pushes series that are not its own, each gateway has one empty record a second appended to the control stream, and that push waits for it. Other pushes cost what they did.

**Test.** `TestOnlyAConfirmedListOfTeamsMakesASenderDropSamples` in `internal/collector/receive`.
