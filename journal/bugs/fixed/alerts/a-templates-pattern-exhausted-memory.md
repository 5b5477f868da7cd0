# A template's regular expression exhausted the memory

**How it showed.** Eight rules of 16 KB took a server with `--memory 512MiB` past 2 GiB.

**Found by.** An independent tester, on real processes.

**Cause.** Repeats such as `a{0,800}` are written out in compiling. `reReplaceAll` judged its pattern only afterwards, and `match` not at all.

**Fix.** Both judge a pattern's size first, as queries do. Large patterns, and the work of matching, count towards the template's 256 MiB.

**Cost.** A pattern of over 50,000 instructions is an error.

**Test.** `TestWhatATemplateMakesForArgumentsCounts`.
