# An ending in the first batch of a backlog, or in an old one, hid its series' later holes

**How it showed.** A backlog came beneath live samples. A series ended in it, was back in a later batch, and then lacked samples. That was clean.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The rest of a gap is kept aside when a marker closes it. That was done only for gaps from before the batch, and not for the one that the batch itself opens. And it was kept for two hours from the gap's end, though a backlog may be a day old.

**Fix.** It is kept wherever late samples shrink a gap, and for as long as `--max-late` takes samples for it.

**Test.** `TestABacklogsHolesAreNamedAfterItsFirstBatchHasEndedTheSeries`.

**Cost.** It takes format 5.
