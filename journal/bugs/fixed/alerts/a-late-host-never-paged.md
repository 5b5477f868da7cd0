# A host that was steadily behind never paged

**How it showed.** One of two pushers had a clock that was 90 s slow. `disk_used > 90` did not page for it in 150 s, though `max(disk_used) > 90` and Prometheus did.

**Found by.** Independent testers, on real processes.

**Cause.** Rules wait for late hosts only if all are late. This one was missing at every step, so its own group always had nobody left, and nothing could fire or resolve there.

**Fix.** If all that such a group lacks is merely late, it is decided at the last step that those samples reach. Waiting for the host would have delayed everybody's pages.

At first that step had to agree with the present one. But a window that is shorter than the delay is empty at present, and a longer one has too low a rate, so those rules still did not page.

**Cost.** While a rule has a group of only late hosts, each step takes one more query. It takes two further readings if such a host has a result or an alert.

**Test.** `TestAHostThatIsSteadilyBehindHasItsAlertsDecidedOnItsSamples` and `TestALateHostPagesAsATimelyOneDoesWhateverTheWindow` in `internal/ruler`.
