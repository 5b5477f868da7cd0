# A failure or a hole can be clean (open)

**How it showed.** That is so in a new target's first backlog, for a Pushgateway behind an OpenTelemetry Collector, between a target's two senders, and once `up` is dropped.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. A lane takes "no `up` yet" for "no `up`", and picks its rules by transport.

**Fix.** None yet.

**Test.** None yet.
