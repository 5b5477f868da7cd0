# Two senders of one target that are in trouble can get a wrong clean answer (open)

**How it showed.** Of 23,434 enumerated worlds with several senders, 1,763 had a wrong answer: 921 changed a clean answer, and 939 mixed two senders' scrapes. Of 180 fuzzed pairs with three queues each, 114 had a mixed answer and 7 a changed one. A real pair had torn answers, and paged falsely.

**Found by.** The checks that were written for [one sender a turn](../../decisions/pairs/turns.md), run on the present rule.

**Cause.** Each metric has its own leader, and each sample its own wait.

**Fix.** That design, which is not finished.

**Test.** Its commit has the checks. In the tree, the expected failures of the other bugs of pairs show cases.
