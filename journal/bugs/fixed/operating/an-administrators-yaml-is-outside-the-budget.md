# An administrator's rule file was read into a tree outside the budget

**How it showed.** A file of 460 KB, which was one list of single letters, took 56 MiB before it was refused.

**Found by.** The test below.

**Cause.** The YAML library builds a document's whole tree at once, and the nodes can be counted only then.

**Fix.** Every file is charged beforehand, by its punctuation, which each node needs. A team used to be charged 100 bytes for each byte. For an administrator that would have refused a plain file of 2 MB on a server of 2 GiB.

**Cost.** One file of an administrator may have about 8,000 short rules at `--memory 512MiB`, where it could have 25,000.

**Test.** `TestNoRouteTakesMoreMemoryThanARequestMay` and `TestATreeIsNearItsEstimate`.
