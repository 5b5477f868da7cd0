# `vouch rules apply` replaced another team's file without a word

**How it showed.** It was found by reading. After `apply a/alerts.yml`, a later `apply b/alerts.yml` said only "Loaded", and the first file's alerts were gone. And a file that had been loaded under its path, beside a namesake, was loaded a second time if it was later applied alone, so that its old rules ran on.

**Found by.** The outside review of 0.2.

**Cause.** A file is known by its base name.

**Fix.** The command refuses a file that lacks most of the rules that are loaded under its name, unless it is given `--replace`. Folders cannot tell a new version from a stranger, as one file is applied from many checkouts. If half or more of the names stay, it is taken for a new version, and the command names the rules that went. A file that is loaded under its path keeps that name. So does one that is loaded under its base name and later comes with a namesake, whose old rules at first ran on beside the new. If the loaded rules cannot be listed, nothing is applied without `--replace`.

**Test.** `TestApplyingARuleFileNamesTheRulesThatItReplaces` and `TestAnotherFoldersRuleFileOfTheSameNameReplacesNoneUnasked` in `tools/e2e`, and `TestNoRuleFileIsAppliedUnaskedIfTheLoadedOnesCannotBeListed` in `cmd/vouch`.

**Cost.** A script that renames or removes most of a file's rules needs `--replace`. The API is as it was.
