# The test of old archives outlasted its hosts

**How it showed.** On a busy machine, an archived range named four hosts where the fixture had two.

**Found by.** CI, once. With the fixture of format 6 it failed in seven runs of eight.

**Cause.** The test was wrong. Nobody pushes for a fixture's hosts, so they are absent 22 s after it is opened. A certificate lists all who are absent at its cut, whatever time is asked about. The first guess, that a deleted rule's reach was widened, was wrong: the windows were right.

**Fix.** The test passes over the two hosts that missed no round, if they are absent or down and `through` is their last round. Values and all other names are compared as before.

**Test.** `TestTheArchivesOfEachFormatAnswerAsTheyDidAndAreCarriedOn`.
