# A Pushgateway's last failure was clean if it came in one backlog with its removal

**How it showed.** A Pushgateway failed twice and was removed, while its Prometheus could not send. Answers about the failure were clean and empty.

**Found by.** The worlds of the family `backlogs`.

**Cause.** The markers retired their producer before the turns were relayed, and nobody is named after retiring.

**Fix.** A relayed failure moves the retirement to its end.

**Test.** `TestAFailureBeforeARemovalIsNamedThoughBothComeInOneBacklog`.
