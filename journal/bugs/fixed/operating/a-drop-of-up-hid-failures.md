# `vouch drop up` said that nothing would change, and made failures clean

**How it showed.** `vouch usage --unread` listed `up`, and dropping it needed no `--yes`. With two of four targets failing, the sum was then a clean 20 for 40.

**Found by.** Independent tests on real processes.

**Cause.** Only rules and queries counted as readers. Vouch itself reads `up` to tell a failed scrape from an ending.

**Fix.** `up` has a reader of the kind `check`. A drop lists it if it can take a target's `up` and leave other series, by name or by a matcher such as `code!="200"`. A drop of whole targets does not.

**Test.** `TestADropThatWouldHideFailuresSaysSo`.
