# A producer label that an operator had written with `echo` was ignored

**How it showed.** Both of a collector's files of the label were lost, and it was written anew as the README says. The collector started while the cluster was away, went by `instance`, and later dropped those scrapes.

**Found by.** A tester of [the fix for damaged copies](both-copies-of-a-label-damaged.md).

**Cause.** The newline was taken for a part of the label.

**Fix.** It is left out.

**Test.** `TestALabelThatAnOperatorHasWrittenIsTaken` in `internal/collector`.
