# A dark host's alert resolved after 15 minutes

**How it showed.** `x > 5` fired for a host, and its depot went dark. A quarter of an hour later the alert resolved, though nothing had been heard.

**Found by.** The project's own developers, who had listed it as a choice.

**Cause.** A host that is presumed down is in no group. So the alert's group was no longer withheld, and had no result, which reads as false.

**Fix.** Before a firing alert resolves while some host is presumed down, its group is judged again with those hosts in it. If it has no other, the alert is unknown.
That is the coverage of answers, so it holds for any grouping, and behind recorded names. A host that is retired or replaced keeps nothing, which bounds this by `--retire-after`.

**What failed.** At first every host that was presumed down counted. An independent test on real processes found two alerts that this kept open, so that their next episodes had no page.
One was about a worker that had left with markers, in a group from which a healthy one had gone long before. So only those hosts count that were there when the alert was last true, or since it began if it was last true of missing hosts alone.
The other was about a target that is switched off but still scraped, which never retires. So only silence counts.

**What was not done.** A group with hosts left still does without the dark ones after 15 minutes. Otherwise one dead host would keep a fleet's alert open for a day, and hide its next episode.

**Test.** `TestAnAlertOfADarkHostOutlastsAQuarterOfAnHour` in `internal/ruler`. `TestAnAlertOfAReplacedHostIsNotKeptForAnotherThatIsDown` has the healthy case, as have `TestAHostThatLeftEarlierDoesNotKeepAnothersAlert` and `TestAnAlertOfAFailingTargetEndsOnceItIsPresumedDown`.

**Cost.** A machine that is removed without markers or a successor, while an alert about it fires, keeps that alert and a `VouchRulesUnknown` ticket until it is retired. Its rule takes one more query at each step meanwhile, or several if its hosts went at different times.

**What that fix broke.** Another independent test found that the alert was kept by coverage alone. So it outlasted an edit that raised its threshold, and a gate in its rule that had closed. With a window longer than `--down-after`, it still resolved.

**Second fix.** The alert is kept only while its rule is true in one more reading, `Resumed`. That moves the saved samples of those hosts forward to the step, and leaves all else in the present.
It tries the moment when each fell silent, which is one query for all of a rule's alerts, and then the step at which the alert was last true. The hosts that count are those which that step read, so a long window keeps them.
Carrying them on at their last slope was rejected: a burst of errors would pass and a disk would stop filling, though nothing had been heard.
The tests are `TestADarkHostsAlertEndsOnceAnEditMakesItFalse`, `TestADarkHostsAlertEndsOnceItsGateCloses`, `TestADarkHostsAlertStaysWhileNothingElseChanges` and `TestALongWindowKeepsADarkHostsAlert`.
It costs such a rule one more query at each step, and up to two for each alert that was false by the time its host fell silent. Before a host is presumed down, an edit ends none of its alerts, as ever.

**Third fix.** Where that reading could not be made, another stood in for it, in which those hosts were missing, and so the alert resolved. That was so for a window of over an hour on a recorded name, for a cycle, and for a join that clashed with a successor's series.
Such an alert is now unknown, and so outlasts an edit, like [one about a clock](../../../limits/a-dark-hosts-clock-alert-resolved.md). The test also showed that a cycle's group never counted as dark, since the rule's own coverage left out the hosts that were presumed down.
To evaluate the hours for each such query was rejected: at every step of a dark depot it would read what summaries do not keep.
`FuzzADarkHostsAlertStaysWhereItsReadingCannotBeMade` has the kinds, of which four resolved before.
