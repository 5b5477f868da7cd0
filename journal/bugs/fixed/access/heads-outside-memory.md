# URLs and headers that never ended took a server to four times its memory

**How it showed.** With `--memory 512MiB`, 1,000 connections that each sent a URL of a megabyte took a server to 1,107 MiB. 150 that sent a megabyte of short headers took it to 2,191 MiB, and to 1,702 with no token at all.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only an anonymous connection was charged for what it sent, and by its bytes on the wire. A short header takes sixteen times that once it is parsed.

**Fix.** Heads of over 4 KiB that are still arriving have 6 MiB together, on any connection, and the oldest of the larger ones is closed to make way. Those of over 64 KiB first wait for each other, so that a dashboard's long URLs close none. Unusual heads that are being served have 32 MiB, and the next gets a 429. The same runs take 205 and 390 MiB. [Connections themselves](connections-are-outside-memory.md) have a share of their own.

**Test.** `TestHeadsThatNeverEndAreBoundedAndKeepOutNobody`, `TestADashboardsLongURLsWaitForEachOther` and `TestLargeHeadsThatAreBeingServedAreBounded` in `wire/access`.

**Cost.** During such an attack, a request with a very long URL may be closed or refused.
