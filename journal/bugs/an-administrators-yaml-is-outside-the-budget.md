# An administrator's rule file is read into a tree outside the budget (open)

**How it showed.** A file of 460 KB, which was one list of single letters, took 56 MiB before it was refused.

**Found by.** The test below.

**Cause.** The YAML library builds a document's whole tree at once, and the nodes can be counted only then.

**Fix.** None. A team is charged beforehand for the worst case, 100 bytes for each byte. For an administrator that would refuse a plain file of 2 MB on a server of 2 GiB, which loads today.

**Test.** That case of `TestNoRouteTakesMoreMemoryThanARequestMay` in `tools/e2e` is expected to fail.
