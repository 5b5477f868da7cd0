# A forwarded refusal lost the header with its reason

**How it showed.** It was found by reading. A gateway took such an `unavailable` for final, and asked no other server.

**Found by.** The outside review of 0.2.

**Cause.** Forwarding copied only a few headers.

**Fix.** It copies `Vouch-Refused` too.

**Test.** `TestARequestMakesOneHopAtMost`.
