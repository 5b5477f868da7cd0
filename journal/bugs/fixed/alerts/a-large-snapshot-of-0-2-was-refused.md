# A snapshot of the alerts that version 0.2 had written too large could not be loaded

**How it showed.** Version 0.2 [trimmed its log behind a snapshot of over 1 GiB](large-alerts-brick-a-server.md). After a restart the server refused every query, and an upgrade did not help. Nor could a backup with such a state be restored.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Snapshots were decoded under the limit that is meant for records.

**Fix.** A snapshot is loaded, and restored, whatever its size. The next record trims the ended alerts to their bound, and a rule's runs expire in 15 minutes.

**Test.** `TestASnapshotThatAnOlderVersionWroteIsNotRefusedForItsSize` in `internal/log/statelog`. A backup whose ledger was padded to 1.1 GiB was also restored once onto three real servers, in 7 s.

**Cost.** Loading such a snapshot takes a few times its size in memory, outside `--memory`.
