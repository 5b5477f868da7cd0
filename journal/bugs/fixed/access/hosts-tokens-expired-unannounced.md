# Nothing warned that the hosts' tokens were about to expire

**How it showed.** `VouchCredentialsExpiring` never fired for them, though the documents said that it would.

**Found by.** The outside review of 0.2.

**Cause.** Only a node's own port reported its expiry, and a host's collector has none.

**Fix.** Servers and gateways report the first expiry among the tokens that callers have lately shown, by role, and the alert reads that too.

**Test.** `TestAServerReportsWhenTheTokensOfItsHostsExpire`.
