# An empty file switched alerting off

**How it showed.** `vouch rules sync` with the file that a failed `kubectl` had left deleted every rule, and exited with 0. A reload of an empty `--alerting-config` removed every Alertmanager.

**Found by.** Independent tests on real processes.

**Cause.** An empty file is valid, and passed for a wish to have nothing.

**Fix.** Both are refused if they would remove something. `groups: []` and `alerting: {}` say that it is meant.

**Tests.** `testSync` in `tools/e2e`, and `TestAReloadTakesTheNewAlertmanagersAndExternalLabels`.
