# A deploy that changed an image tag, a chart or a zone was withheld, and paged

**How it showed.** Pods were replaced without stale markers by ones with another `image_tag`, `helm_sh_chart` or zone. Their sums were withheld for 15 minutes, and `up == 0` fired. After any such deploy, a group like `code="500"` was withheld until a new pod had had an error.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Those labels were not known to change in a deploy. And a value that no successor had was taken for the sign of another service.

**Fix.** They are known now. A zone, a rack or a type of machine may change only for a producer that has the labels of a pod, since a host in one zone replaces none in another. A value sets a successor apart only if the two share no other value of that label in the same metric, as they do `code="200"`. A label that is not known still excuses nobody: two services may differ in nothing else.

**Test.** `TestOnlyASuccessorExcusesAnAbsentee` and `TestAnErrorThatNoSuccessorHasHadYetWithholdsNothing` in `internal/query/coverage`, and `TestWhoPagesThoughAnotherHasJustStarted` in `internal/ruler`.
