# `vouch rules apply` replaced another team's file without a word

**How it showed.** It was found by reading. After `apply a/alerts.yml`, a later `apply b/alerts.yml` said only "Loaded", and the first file's alerts were gone.

**Cause.** A file is known by its base name.

**Fix.** The command names the rules that a file no longer has. It still replaces the file, since that is also how rules are removed.

**Test.** `TestApplyingARuleFileNamesTheRulesThatItReplaces`.
