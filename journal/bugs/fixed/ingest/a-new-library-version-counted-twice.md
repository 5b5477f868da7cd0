# A new version of an OTLP library counted twice

**How it showed.** An upgrade of the second library of a series gave a clean sum of 21 for 11. An upgrade that was undone after a minute gave 20 for 10.

**Found by.** An independent tester, on real processes.

**Cause.** Only the series without scope labels could pass to a new version. And any return of the former version within minutes was taken for a second library.

**Fix.** A series with scope labels passes on too, and keeps the labels that it began with. Two versions are told apart only if they overlap or take turns. The interval of a rollback is named as a conflict, since a slow second library looks the same.

**Test.** `TestScopesInSeparateRequestsNeverShareASeries`.
