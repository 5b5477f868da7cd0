# One answer about a histogram is refused after a move from Prometheus 2 (open)

**How it showed.** One of 34 answers was refused in two of three runs, where 31 had been before [the fix](a-respelled-bucket-was-missing.md).

**Found by.** An independent run of the reproductions.

**Cause.** Not traced.

**Test.** None yet.
