# A long chain of recording rules fills memory (open)

**How it showed.** A team loaded 5,000 rules that each read the one before, and asked for the last. There was no reply in 60 s. With `--memory 1GiB`, the server was at 1,011 MiB and rising ten seconds after the client had left. Another team's queries were answered until then.

**Found by.** A developer, on real processes, from a tester's lead.

**Cause.** `Engine.bindRules` held 714 of 818 MB. Each rule is bound once, outside any request's budget, and seems to keep something of every rule behind it.

**Fix.** None has been tried. A limit on depth would not cover many readers of one rule that reads many.

**Test.** `TestAChainOfRulesKeepsMemoryByItsLength` is expected to fail.
