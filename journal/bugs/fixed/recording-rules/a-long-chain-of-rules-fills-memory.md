# A long chain of recording rules filled memory

**How it showed.** A team loaded 5,000 rules that each read the one before, and asked for the last. There was no reply in 60 s. With `--memory 1GiB`, the server was at 1,011 MiB and rising ten seconds after the client had left.

**Found by.** A developer, on real processes, from a tester's lead.

**Cause.** A bound query has a selector for each of those behind it, so a chain takes memory by the square of its length. `Engine.bindRules` held 714 of 818 MB. No request paid for that or could stop it, and each rule kept its own for good.
The check of the rules' health binds them all, so it took no client. Clients' texts were bound without a charge too, and the cache did not count what they kept.

**Fix.** The walk pays for each selector as it finds it, and ends with its request. So does each nested attempt, for its stack. Rules keep large bindings only up to a quarter of the results cache's size, and a text's binding counts in that cache.
The refusal is the request's, and is not kept as a rule's failure. A limit on depth was rejected, since it would not cover many readers of one rule that reads many.

On real processes with 1 GiB, the chain of 5,000 is refused in 1 to 2 s, and the server peaks at 345 MiB. One of 500 is answered in 0.6 s, and 2,500 rules that read 2,500 others in 0.1 s.

**What it cost.** A server of 512 MiB refuses a chain of 700 that it has no steps of, and has room for about 500. Once the rules' room is full, each request binds a large rule anew. One that is stopped in that cannot tell what was revised, so the rule's steps are evaluated again.

**What is left.** [Alerting rules](../alerts/many-alerts-on-many-rules-fill-memory.md).

**Test.** `TestAChainOfRulesKeepsMemoryByItsLength`, `TestTooLongAChainIsRefusedAndFailsNoRule`, `TestAChainIsNotFollowedAfterItsClientHasLeft` and `TestTextsThatReadManyRulesCountInTheCache`.
