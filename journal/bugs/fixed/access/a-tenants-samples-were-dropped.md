# A tenant's samples were all dropped in silence, and Thanos's tenants were not kept apart

**How it showed.** A Prometheus that pushed with `X-Scope-OrgID`, as to Mimir, got a 403 for 456 of 456 samples. No alert fired, and the status had no warning. With `THANOS-TENANT`, a tenant with 10 was told the total of 42.

**Found by.** Two independent tests, of the guide to moving over and of what Vouch assumes of other programs.

**Cause.** A team is told by labels, which such series lack. Only the sender heard of a gateway's refusal. The second header was not read.

**Fix.** Both headers name a team. A push with one gets the team's labels where it lacks them, if the selector is all equalities. A gateway tells a server of what it still refuses, which warns and raises `VouchSamplesRefused`. A scraper's own reports are not counted, since a healthy target's may lack the labels.

**Test.** `tenants_test.go` in `collector/receive` and in `tools/e2e`, and `TestOnePushThatIsNotItsTeamsRaisesATicket` in `tools/alerts`.

**Cost.** A tenant's push has all its labels walked, since its lists are not known by their bytes alone. Other pushes are as before. The producer label is never added.

**A hole in that fix.** An independent test of it read that a tenant's OTLP push no longer passed for OTLP. Its batches did not say that their start zeros are marked, and it could be sent as sublists. One function now tells, and `TestATenantsExportIsStillOneOfOTLP` shows it.
