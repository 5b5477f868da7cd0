# One collector with a wrong clock kept a large cluster from starting, for good

**How it showed.** In simulated time, a site lost power for an hour. One host had only been paused, and its clock was an hour slow. The servers came back with the right time, and refused everything for as long as that collector ran. One host's token could have done the same, and a write token beside any fleet, by making up names.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [A jump is not followed while half of the witnesses are behind it](a-jump-of-the-servers-alone-was-followed.md), and only collectors that had been told the time were counted. Those that had started anew, and those of version 0.2, were not, so one was half of them.

**Fix.** Every collector that sends is counted, and one that cannot tell is not against the jump. One of 0.2 is known by its token's host or by its address. An address has eight voices at most. [A fleet of one or two is left](../../open/one-paused-host-holds-up-a-tiny-fleet.md).

**Test.** `TestOneWitnessHoldsUpNoFleetThatCannotTell` in `internal/clock`, and `TestOneSenderDoesNotOutnumberTheOtherWitnessesOfAJump` in `internal/server/api`.

**Cost.** A wrong jump is followed, as in 0.2, if most collectors are of that version, have slow clocks, or start during it.
