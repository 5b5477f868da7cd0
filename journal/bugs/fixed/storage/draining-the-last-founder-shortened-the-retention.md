# Once the last founder was drained, one joined server's flag shortened the retention for all

**How it showed.** The founders had `--retention 400d`. Three servers joined, one of them with `--retention 15d`. About 20 s after the last founder was drained, all three deleted the older history.

**Found by.** A tester of the operator's tools.

**Cause.** A shorter retention needs the word of every founder, and servers that have inherited the flag go along. With no founder, one server's flag was the word of all. The same went for `--retention-bytes`.

**Fix.** Servers say whether they have joined. If no founder is left, a shorter retention counts only once every server has been given it, and an inherited limit on size is not lowered by another server's.

**Test.** `TestOnlyAnOperatorShortensTheRetention` and `TestOneJoinedServersLimitOnSizeDoesNotLowerTheOthers` in `internal/storage/store`.

**Cost.** In a cluster without founders, lowering either limit takes a restart of every server. A server's listing has one more field, which version 0.2 ignores.
