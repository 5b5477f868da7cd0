# A recording rule that was given a `job` on one replica counted twice

**How it showed.** An edit that adds `job` to a rule's results, or removes it, had reached one replica of a pair. `count` of the results was a clean 16 for 8 until it reached the other.

**Found by.** An independent test of clients, as a lead. A developer repeated it with two real Prometheus servers.

**Cause.** Targets go by job and member, so the old and the new results were two targets, and each was published. Only targets with an `up` were compared for twins.

**Fix.** In format 9 both are named for as long as each of two rivals has only one of them, if they differ by added labels. An edit of any other label was already named so.
Two rules that record a total and its parts under one name are not, since each replica has both.

Making them one target was rejected on paper: a result that loses its `job` stands for many targets, whose groups may have timers of their own.

**Cost.** A verdict asks each target of results which lanes have it.

**A bug of the fix.** An independent test of pairs found it taking most of a core, when a metric had 1,500 targets that came and went. Each was held against each other over all their spans before their labels were looked at.
The labels now come first. Targets that one replica alone has had are still compared in pairs.

**What is left.** A `job` [whose value is changed](../../open/a-rule-whose-job-changes-counts-twice.md) looks like two jobs, each seen by one replica.

**Test.** `pairs/edited_rules.txt` of `TestScripts` in `internal/roster`.
