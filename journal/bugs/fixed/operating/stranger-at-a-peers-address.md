# A server passed queries to whoever answered at a peer's address

**How it showed.** By reading, and then in a test. If a dead peer's address went to another server with the same settings, even of another cluster, that counted as the peer, and was passed queries and changes while this server was not ready.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A probe compared only the settings and the format.

**Fix.** It also compares the peer's name, and its cluster once this server has opened its log. A stranger counts as unreachable.

**Test.** `TestAStrangerAtAPeersAddressIsNoPeer` in `internal/server`.

**Cost.** The reply to a probe has one more field.
