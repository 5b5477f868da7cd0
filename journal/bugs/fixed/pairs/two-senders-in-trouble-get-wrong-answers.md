# Two senders of one target that are in trouble got a wrong clean answer

**How it showed.** Of 23,434 enumerated worlds with several senders, 1,763 had a wrong answer: 921 changed a clean answer, and 939 mixed two senders' scrapes. Of 180 fuzzed pairs with three queues each, 114 had a mixed answer and 7 a changed one. A real pair had torn answers, and paged falsely.

**Found by.** The checks that were written for [one sender a turn](../../../decisions/pairs/turns.md), run on the rule before it.

**Cause.** Each metric had its own leader, and each sample its own wait.

**Fix.** That design.

**Test.** `TestWorlds`.
