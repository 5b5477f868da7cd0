# `count(up)` as the size of a fleet forgot the dead, and true alerts resolved

**How it showed.** Three pushing hosts of ten died. `sum(probe_success) < count(up)` resolved five minutes later, and `up == 0 and time() - timestamp(up) < 60` after one. `count(up) > 8 and max(temp) > 90` could no longer fire. No release had this.

**Found by.** A tester of [the fix for vanished hosts](zeros-of-up-muted-rules-for-a-vanished-host.md).

**Cause.** A count of `up` kept its zeros only as a divisor, or before a `>` on the right of `and`.

**Fix.** The count is followed up through the operators. It keeps the zeros wherever more hosts can only help to make the rule true, unless `up` is compared with `up`. So does a timestamp that must be recent, in a rule that looks at a value of `up`.

**Test.** `TestTheSizeOfAFleetKeepsItsDead` in `internal/ruler`.

**Cost.** A rule on too many targets counts the dead until they are replaced or retired, as it did before that fix.
