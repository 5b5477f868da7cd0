# Journal

One entry for each decision: the problem, what was tried, what was measured, and why we chose as we did. Entries are history, and one that has been
overtaken points to what replaced it. [docs/architecture.md](../docs/architecture.md) says how things are now.
Older entries use names that have since changed, and [old-names](old-names.md) translates them.

| folder | what it has |
| --- | --- |
| [decisions](decisions/README.md) | each decision, by area, marked as current or replaced |
| [runs](runs/README.md) | measurements of whole clusters, and of versions against one another |
| [checks](checks/README.md) | what independent readers and testers found |
| [bugs/open](bugs/open) | the bugs that [the README](../README.md#known-issues) lists |
| [bugs/fixed](bugs/fixed/README.md) | one entry for each bug since version 0.2, by area, and two lists of early ones |
| [limits](limits) | what looked like a bug, and why it stays. [The limits](../docs/known-issues.md#limits) list them |

A bug's entry says how the bug showed, who found it, what caused it, how it was fixed, which test shows it, and what the fix cost. Its title says whether it is still open.
[CONTRIBUTING.md](../CONTRIBUTING.md#the-journal) says how to add an entry.
