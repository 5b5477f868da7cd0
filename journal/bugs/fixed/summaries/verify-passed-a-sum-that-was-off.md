# `vouch verify` passed a sum that was off

**How it showed.** A summary of 1e15 that was 1,000 too high passed, though its error was `none`.

**Found by.** The outside review of 0.2.

**Cause.** An allowance for rounding was added to a bound of 0, in the command, the canary and the page.

**Fix.** Without a bound, the values must be equal.

**Test.** `TestCompareFindsEveryKindOfDifference`.
