# A rule file that was made to swell crashed each server in turn

**How it showed.** A template wrote a long text in each round of a loop, or had `printf`, `reReplaceAll` or `args` multiply one. That took any amount of memory, and a result of 16 MiB panicked as it became a label. So did a rule's name of that length. A team's admin token was enough.

**Found by.** A reviewer of an earlier fix.

**Cause.** A template's result was cut only once it was whole, a label's never, and a function's was measured only once it was made.

**Fix.** We first thought that this took an expander of our own, and left it open. But each action can pass its value through a function that counts it. A template may write 4 MiB and make 256 MiB, and functions estimate their results first. Names, labels and annotations are bounded when a file is read. A panic while alerts are made fails only that rule's step.

**Test.** `TestATemplateCannotWriteALongTextAgainAndAgain` in `internal/ruler/evaluate`, and `FuzzWhatIsLoadedRunsAndReadsBack` in `internal/ruler`.

**Cost.** One more call for each action and text of a template that is not simple. The columns in a template's errors count those calls too.
