# An outage was no longer withheld once the series that it was joined to was forgotten

**How it showed.** Both pods of a team were dark for a minute, and `sum by (team) (x * on (pod) group_left (team) owner)` withheld the team. The pods were then handed to another team. Once the roster had forgotten their old `owner` series,
the same step showed the old team's sum. It still named both hosts. A random test found more ways: a forgotten series that had been missing was shown by a query with no aggregation,
and a host that had forgotten anything made good an outage in a group that it joined only later.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Coverage goes by the catalogs, and the roster is the same whether a series was forgotten or never existed. For the series that an absence was about it keeps only the values of their labels, and so guessed at their groups.

**Fix.** The raw store can tell. For the old steps that lack somebody, coverage asks for a join's series, and for the missing series whose group is in doubt. They are put back into copies of the catalogs, and the step is judged by those as ever.
A series then counts only from its own first sample. Lookups go by samples at the cut, so all servers and both sources find the same. They are made in slices of ten minutes, which the server keeps until a revision or a deletion reaches them.
[They have a bound](../alerts/too-much-is-forgotten-to-look-up.md).

**Test.** `TestAnOutageStaysWithheldOnceTheJoinsPartnerIsForgotten`, `TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting` and `TestWhatWasLookedUpOutlivesNoDeletionOrImport` in `internal/query/coverage`.

**Cost.** Such a graph reads up to about 16 million raw samples for an operand, even if its values are from summaries, and is refused if the exact budget has no turn for that. The producers that get series back are [counted anew at each refresh](a-look-up-counted-the-fleet-at-each-refresh.md).
Recent steps look nothing up: `TestOnlyAnOldStepThatIsInDoubtIsLookedUpAndOnlyOnce`.
