# A change was made though its client had closed its TLS, and `/-/reload` did not look for its client at all

**How it showed.** A client sent a plan set with a `close_notify` right behind it, and kept the TCP connection open. The set was saved in 24 of 48 tries, and in 23 of 48 if the server was paused as the two came.
A reload that had waited 4 s for a paused server was carried out, where any other change is refused.

**Found by.** A tester of the operator's tools saw a deletion carried out in this way, in 2 of 16 tries. A developer followed it up.

**Cause.** [The look at the sender](../operating/abandoned-changes-took-effect-late.md) asked only the kernel, for which that connection is open. The request's context had ended, but the log takes a proposal before it heeds that. The reload had been left out of that fix.

**Fix.** A sender has also gone once its request's context has ended. A server's reload looks for its sender like every other change. A collector's does not, since it reads its own file as that is then, and can undo no other change.
None of the 96 plan sets is saved now. No deletion or retirement was carried out before either, in 192 tries of each in which the `close_notify` came within 2 ms. One whose client leaves later has begun, and its 503 says that it may have taken effect.

**Test.** `TestAChangeIsRefusedIfItsSenderHasClosedOnlyItsTLS` in `wire/access`, and `TestAReloadThatWasGivenUpIsNotMadeWhenItsServerWakes` in `tools/e2e`.

**Cost.** A reload that has waited out a pause of over 3 s gets a 503. A `close_notify` counts only once the server has read it, for which it has the two round trips that a change waits. Until then it is [a hang-up that is not seen](../../../limits/a-hang-up-that-is-not-seen.md).
