# Vouch's own trouble paged for healthy hosts

**How it showed.** Every sample arrived in the end, in each of these.

| trouble | what paged |
| --- | --- |
| two of five servers frozen for 40 s | `DepotDark`, for six depots of eight |
| all servers down for 90 s, and a sender that retries every 30 s | `absent_over_time`, `timestamp(up)` and `count_over_time(up)` |
| the only gateway dead for a minute | `up == 0`, for every pushed host |
| a team over `--max-samples` | `up == 0`, for its 20 hosts |

**Found by.** Independent testers, on real processes.

**Cause.** Four places decided whose silence counts, and each heeded other excuses. Questions of presence heeded none. A gateway did not report a team's refusal, and nobody spoke for a gateway that had gone. The new test also showed that a host with two pushers was excused only for the one that had pushed last.

**Fix.** `rosterview.CountsFrom` decides it for zeros, the presence series, members and the roster. A producer's hold is kept apart from the wait for a removed target's markers, and has a start, so it takes back no page.

A rule that would begin to fire while some sender could not be heard is read once more, with that sender's series carried on even in questions of presence. If it is false there, it is unknown. Holding the whole step would have kept back other hosts' pages.

Each gateway tells every server whose pushes it takes. A server that misses it for 3 s excuses those senders for 90 s, unless another gateway has them too. The roster applies that only to hosts that fell silent just then, so a server that alone cannot hear the gateway delays hardly anybody. `VouchGatewayDown` pages meanwhile.

**Cost.** If a site dies with its gateway, the gateway pages after 30 s, and its hosts and `DepotDark` after two minutes. A gateway sends each server one request a second, of up to 24 KB. A host with two pushers is excused while either is kept waiting.

**Test.** `TestNoTroubleOfTheClusterPagesAHealthyHostOrHidesADeadOne` in `internal/ruler` crosses six troubles with nine kinds of rule. See also `TestADeadGatewayPagesAndExcusesOnlyHostsThatFellSilentWithIt` there, `TestAGatewayThatHasGoneHoldsUpItsOwnSendersForAWhile` in `internal/wire/holdup`, and `TestTheClusterHearsOfASenderWhoseTeamIsOverItsLimit` in `internal/collector/receive`.
