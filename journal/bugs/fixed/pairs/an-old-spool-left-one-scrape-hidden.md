# An old spool left one scrape hidden

**Found by.** CI, in seed 74 of the simulation on the real log.

**How it showed.** A collector came back after its host had been forgotten, and sent its spool. One acknowledged scrape was stored only under its `__sender__`, though nobody else had scraped the target.
It lay within half an interval before the end of the forgotten time, which here was another sender's pushed sample.

**Cause.** `isBesideResumed` keeps a late value out of the step that leads up to a rival's first term. It took the term after one of nobody for that term.
But settled time may be several terms: `Resume` splits off its last millisecond, and each lane that is released leaves its own. So the scrape gave way to a rival that did not exist.

**Fix.** The rule looks past all terms of nobody. It is behind `WholeResumedScrapes`, a gate of format 9, so no release has had the bug.

**Cost.** None on the usual path.

**Wrong guess.** The seed began to fail when replicas stopped waiting for their own disks, so the log was suspected. That had only changed the seed's story. The script below fails in the same way on the build from before, and uses no Raft.

**Test.** `old_spool.txt` of the simulation's `TestScripts`.
