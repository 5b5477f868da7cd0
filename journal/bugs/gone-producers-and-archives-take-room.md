# Gone producers keep memory, and replaced archives keep disk (open)

**How it showed.** Each producer takes 4 KB for the retention. One series at 1 s wrote 600 MB in a minute.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Producers never move to disk, and each block rewrites its file.

**Fix.** None yet.

**Test.** None yet.
