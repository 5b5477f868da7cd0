# Rules ignore an edge's results if its external labels are on the rule's inputs too (a limit)

**How it showed.** The hosts had `region="eu"`, and the rule `r = sum(x)`. An edge with just that external label sent its own `r`, of other hosts. `r > 10` did not page for it. Answers warned that it was left out.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A sent result [is taken for a copy](../bugs/fixed/alerts/copies-of-recorded-series-count-twice.md) if all that the rule reads is sent with the same extra labels. That holds for any constant too, and an archive has no series that was left out.

**Fix.** The series alone cannot tell, and this was first listed as a limit. But [two senders have two addresses](../checks/changed-checks-7.md#limits-whose-proof-does-not-hold). A result is now surely a copy only if the inputs have come from
the same collector, or from the same address with the same replica label. Otherwise a rule is evaluated with it and without it, and the edge's own result pages.
Two addresses are no proof of an edge: an agent may have taken over the scrapes while the old server still sends its results. Its alerts then get twins, as they do beside any other labels. That is the lesser harm than a lost page.
A lane's last origin would not do, nor would a set for each producer: totals have no `instance`, so those of every Prometheus share one producer and one lane. So each origin of a producer has a bit for each series.

**What stays a limit.** Behind one address, or for a constant, an edge sends what a Prometheus does that is being moved from and has an older text of the rule. Doubting both would give each of that one's alerts a twin, and leave every rule on a total of `r` unknown for as long as the move lasts.
Different write tokens could tell two senders behind one address apart, but a gateway passes on only a token's role and host.
The `User-Agent` is no sign of an edge: vmagent sends the inputs, and a vmalert beside it their copies.

**Test.** `TestAnEdgeThatSharesTheLabelsOfARulesInputsPages` and `TestAnEdgeBehindTheProxyOfARulesInputsIsIgnoredLikeACopy` in `internal/ruler`. `TestAnEdgeBehindTheProxyOfARulesInputsPagesOnlyIfItIsSelected` in `internal/ruler` pins the limit.

**Cost.** One test of a bit for each series of a batch, which is 1.3% of admission in a profile. A host keeps 8 origins, and the producer with no name up to 1,024. The results of any further ones are judged by their labels, as before.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. An edge and a copy send the same from one address. Answers warn.
