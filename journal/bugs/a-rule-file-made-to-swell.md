# A rule file that is made to swell can exhaust a server's memory (open)

**How it showed.** In an attack on the bounds of [variables and aliases](a-doubled-text-and-aliases-swelled.md). A template can still write a long text in each round of a loop, have one call of `printf` or `reReplaceAll` multiply a text, or print maps that it has nested with `args`. A group's labels were copied for each of its rules.

**Found by.** A reviewer of an earlier fix.

**Cause.** A template's [result](templates-disturb-alerts.md) is cut only once it is whole, and a function's is measured only once it is made.

**Fix.** A part: the two ways that a slip could take are closed, and a file is refused if its groups' labels repeat more than 16 MiB. Prometheus's expander writes to a buffer of its own, so nothing can count the output, and `fmt` makes a whole text before it writes any. The rest would take an expander and a `printf` of our own. Even they would not do, since a loop can chain texts of 4 MiB with `args` and write none. A bound on all that one expansion makes would refuse an honest one that builds a list of hosts with `print`. Only an admin can load rules, who can as well delete every sample.

**Test.** `TestATemplateCannotWriteALongTextAgainAndAgain` in `internal/ruler`, which is expected to fail. `TestAFileThatItsGroupsLabelsWouldSwellIsRefused` in `internal/ruler/rule` shows the bound on labels.
