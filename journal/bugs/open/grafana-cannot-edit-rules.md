# Grafana cannot edit rules through the ruler's API (open)

**How it showed.** Requests that imitated Grafana's found no API for editing, and no group under the namespace that they had been told. Grafana itself was not run.

**Found by.** An independent test of what Vouch assumes of other programs.

**Cause.** `buildinfo` lacks `features.ruler_config_api`. And `/api/v1/rules` gives the escaped namespace and group as `file`, where Mimir gives the namespace.

**Fix.** None has been tried.

**Test.** `TestBuildInfoTellsGrafanaOfTheRulersAPI` in `internal/server/api/promapi` is expected to fail. It has only the first.
