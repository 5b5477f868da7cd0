# A server without the shard refused a query with U+FFFD

**How it showed.** The owners answered, and the others gave a parse error. A view with that character would also have been unreadable to collectors.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus prints that character as it is, and its lexer takes it for invalid UTF-8.

**Fix.** It is escaped wherever an expression is sent as text.

**Test.** `TestTheReplacementCharacterReachesAnOwner`.
