# Grafana could not edit rules through the ruler's API

**How it showed.** Requests that imitated Grafana's found no API for editing, and no group under the namespace that they had been told. Grafana itself was not run, before the fix or after.

**Found by.** An independent test of what Vouch assumes of other programs.

**Cause.** `buildinfo` lacked `features.ruler_config_api`. And `/api/v1/rules` gave the escaped namespace and group as `file`, where Mimir gives the namespace.

**Fix.** Both are as in Mimir under `/prometheus`, the only prefix at which Grafana would find that API. The plain paths are as before, since `vouch rules` goes by the file's name. A parameter marks the request, so that it survives a gateway and another server.

**Test.** `tools/e2e/mimir_test.go`.
