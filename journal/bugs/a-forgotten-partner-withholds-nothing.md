# An outage is no longer withheld once the series that it was joined to is forgotten (open)

**How it showed.** Both pods of a team were dark for a minute, and `sum by (team) (x * on (pod) group_left (team) owner)` withheld the team. The pods were then handed to another team. Once the roster had forgotten their old `owner` series,
the same step showed the old team's sum. It still named both hosts.

**Cause.** Coverage finds a missing series' group by looking its partners up in the catalogs. With none at that time, it takes the series to feed nothing.

**Fix.** None. The roster is the same whether the partner was forgotten or never existed, as long as its producer has forgotten anything, and kube-state-metrics always has. Withholding in both cases means withholding every group, since the label is unknown.
One absent host that a join leaves out would then blank all but the last 15 minutes of its graph, and a large fleet always has one. The raw store can tell the two apart. A full fix would look old steps' partners up there, and was not built.

**Test.** `TestAnOutageStaysWithheldOnceTheJoinsPartnerIsForgotten` in `internal/query/coverage`, which is expected to fail.
