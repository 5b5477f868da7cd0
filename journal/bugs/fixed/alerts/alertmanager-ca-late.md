# A CA file that was missing at the start silenced a server for good

**How it showed.** The `ca_file` of `--alerting-config` came after the server had started. The server was ready, showed alerts as firing, and never sent one.

**Found by.** The outside review of 0.2.

**Cause.** The notifier gave up if it could not make its client.

**Fix.** It tries every 3 s, and is mute meanwhile, so that another server stands in and `vouch status` says why.

**Test.** `TestNotifyingBeginsWhenTheCAFileComes` in `internal/ruler`.
