# A host that dies as another of its kind is added pages nobody (open)

**How it showed.** A host was added, and a minute later another with the same jobs and labels died. `up == 0` stayed quiet. Answers named the dead one.

**Cause.** Without stale markers, a rolling deploy sends exactly the same samples.

**Fix.** None is possible from the samples. Paging for both would page for every pod of every such deploy.

**Test.** `TestAHostThatDiesAsAnotherOfItsKindIsAddedPages` in `internal/ruler`, which is expected to fail.
