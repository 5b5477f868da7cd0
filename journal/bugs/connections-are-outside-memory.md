# Connections are bounded by the limit on open files, and not by --memory (open)

**How it showed.** 7,000 idle connections of one read token took a server with `--memory 512MiB` to 294 MiB. By reading, each can take ten times as much if a head of short lines begins in the TLS record that ends the request before it.

**Cause.** The pools of connections are sized by the descriptors. [The bound on heads](heads-outside-memory.md) sees only bytes on the wire, and cannot tell where in a record a request ends.

**Fix.** None was built. Counting above TLS would take the handshake away from `net/http`. A share of connections by memory would let one reader shut out all who have its token with a few hundred.

**Test.** `TestAHeadThatBeginsInTheRecordOfTheRequestBeforeIsCounted` in `wire/access`, which is expected to fail.
