# A stray sample in the very middle of a pushed series' first gap has it named for up to ten intervals (a limit)

**How it showed.** A series was pushed every minute. After its second sample, somebody pushed one for the time halfway between the two. Half of each later minute was then named as a gap. No answer was wrong. A later gap does the same if the stray sample comes before its end, as in seeds 16003019 and 17700090 of `TestSeeds`. In seed 29000091 those steps were withheld.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** The series has had three samples 30 s apart, and then every other one. That is also what a series sends that comes out of order and then loses half its samples, so it is held to 30 s until ten gaps have shown otherwise.

**Fix.** None. Believing the late sample only if the target's `up` has one for that time was weighed and not built. That `up` may come in a later request, or be lost, and real losses would then be clean.

**Test.** `TestAStraySampleInAFirstGapIsNamedLikeTheLossOfEveryOther` shows that both histories send the same bytes, and pins the answer.
