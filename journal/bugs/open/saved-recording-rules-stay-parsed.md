# Saved recording rules stay parsed, whether or not they fit (open)

**How it showed.** 150 recording rules, each with its own pattern for a DNS name, were put in the log of a server that has 1.2 MiB for rules. They kept 19 MiB. No real server has been taken past its limit this way.

**Found by.** The developer of [the account of memory](../../decisions/storage/one-account.md), by reading.

**Cause.** An edit that does not fit is refused, but the log can already have too much: `--memory` was lowered, a larger server took the edit, or 0.6 did, which does not weigh patterns.
Alerting rules then take turns, and the plan leaves queries out. The rule book parses every recording rule and keeps it with its compiled patterns, also at each restart.

**Fix.** None has been tried. Beyond the share, the book could keep only a rule's text and the names that it reads, and parse it for each use.

**Test.** `TestSavedRecordingRulesKeepToTheirShare` in `internal/ruler` is expected to fail.
