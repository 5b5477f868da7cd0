# A full bucket was never swept

**How it showed.** The retention was shortened to make room in a full shared folder. After eleven times the grace, all the expired objects were still there.

**Found by.** An independent test of the operator's tools.

**Cause.** The lists could not be replaced, so they went on naming the objects. And a sweep stopped if it could not write down since when each had been unlisted.

**Fix.** Each list has a spare file beside it, which gives way if the list cannot be saved. Older releases pass over that file. A sweep keeps a record that it cannot write in memory, and goes on. It still deletes nothing that a list names.

**What failed.** To delete a list before saving the next would leave none if writes went on failing, and a restored cluster would then sweep what this one needs.

**What is left.** A bucket that was full before the spares were written, or is over its quota by more than they take, needs a little room from its operator. A restart of the sweeping server while it is full begins the grace again.

**Cost.** One more small write for each replica and hour.

**Test.** `TestAFullBucketIsSwept` in `internal/storage/history`.
