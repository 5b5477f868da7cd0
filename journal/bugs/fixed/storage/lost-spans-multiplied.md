# Damage to the same samples on every replica exhausted the servers' memory

**How it showed.** Every open file of four servers had bits flipped, and was then cut in half. Within three minutes three of them took 19, 32 and 55 GB, with `--memory 2GiB`. The kernel killed the largest.

**Found by.** The independent check of the promises, by a mistake in a script that was meant to damage only summaries.

**Cause.** Late samples make files overlap in time, so a series had a lost span for each damaged file. A replica asked its peers about each span, and kept every overlap of it with each of theirs.
That is the cube of the number of files. A repair saved them all with the file, and the next replica's repair began from those.

**Fix.** Spans that overlap are joined in the request, the reply and the result. A span that is only unreadable is never joined to one that is lost.

**Test.** `TestTimeThatEveryReplicaHasLostIsNotedOnce` in `internal/storage/rawstore`.
The case was run again on four real servers with `--memory 2GiB`, 420,000 samples and 33 files that overlapped in time. No server took over 172 MiB in 200 s. Queries of that time were refused, and pushes were saved. The old code was not run on that data.
