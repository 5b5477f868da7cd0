# Connections were bounded by the limit on open files, and not by --memory

**How it showed.** 7,000 idle connections of one read token took a server with `--memory 512MiB` to 294 MiB. By reading, each could take ten times as much if a head of short lines began in the TLS record that ended the request before it.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The pools of connections were sized by the descriptors. [The bound on heads](heads-outside-memory.md) saw only bytes on the wire, and could not tell where in a record a request ends.

**Fix.** `net/http` shortens a connection's deadline once a head has begun. If that head then needs another read, it is charged a whole record more, and so comes under the bound on heads.
Both pools are also sized to fit a quarter of a server's memory, and the longest idle makes way as before. A smaller share would let one reader shut out all who have its token with a few hundred connections.

**Test.** `TestAHeadThatBeginsInTheRecordOfTheRequestBeforeIsCounted` and `TestAnIdleConnectionIsNoArrivingHead` in `wire/access` show the fix. `TestIdleConnectionsFitTheSmallestMemory` checks the sizes.

**Cost.** A server of 512 MiB holds about 2,200 connections with a token, and one of 2 GiB about 10,000. More than that must take turns. A small head that arrives in pieces on a used connection counts as a large one until it ends. In a flood of large heads, one that stalls can be closed. So can some of many small ones: of 600 connections that each paused for a second inside a head, 217 were closed, and none of 200.
