# Connections are bounded by the limit on open files, and not by --memory (open)

**How it showed.** 7,000 idle connections of one read token took a server with `--memory 512MiB` to 294 MiB. By reading, each could take ten times as much if a head of short lines began in the TLS record that ended the request before it.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The pools of connections are sized by the descriptors. [The bound on heads](heads-outside-memory.md) saw only bytes on the wire, and could not tell where in a record a request ends.

**Fix.** The second part is fixed. `net/http` shortens a connection's deadline once a head has begun. If that head then needs another read, it is charged a whole record more, and so comes under the bound on heads.
What is left is the 30 KB of each idle connection. A share of connections by memory would let one reader shut out all who have its token with a few hundred.

**Test.** `TestAHeadThatBeginsInTheRecordOfTheRequestBeforeIsCounted` and `TestAnIdleConnectionIsNoArrivingHead` in `wire/access` show the fix. `TestIdleConnectionsFitTheSmallestMemory` is expected to fail.

**Cost.** A small head that arrives in pieces on a used connection counts as a large one until it ends. In a flood of large heads, one that stalls can be closed. So can some of many small ones: of 600 connections that each paused for a second inside a head, 217 were closed, and none of 200.
