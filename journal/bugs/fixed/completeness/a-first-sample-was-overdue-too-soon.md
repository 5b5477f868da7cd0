# A new producer was absent though its first sample was not yet overdue

**How it showed.** Seed 13004128 of `TestAnUntidyFleet`. A sender's first export arrived 7.5 s late, and it was named at once, where a sender has 10 s.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A producer begins as absent, and one that is absent must be well in time to be waited for again, so that it does not flap.

**Fix.** Its first sample need only not be overdue.

**Test.** That seed, in `TestSeedsOfAFleetThatOnceFailed`.

**Cost.** The rule is part of format 5.
