# A forwarded refusal lost the header with its reason

**How it showed.** It was found by reading. A gateway took such an `unavailable` for final, and asked no other server.

**Cause.** Forwarding copied only a few headers.

**Fix.** It copies `Vouch-Refused` too.

**Test.** `TestARequestMakesOneHopAtMost`.
