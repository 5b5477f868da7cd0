# What patterns compile to is not counted, in rules and held views

**How it showed.** 5,600 rules with a pattern for a DNS name were accepted as under 124 MiB. They took a server of 512 MiB past 768, and again at each restart.
A panel with a long matcher did the same once it was opened for 225 values of its variable, and the server then refused new series.

**Found by.** Independent tests of the limits of memory and of held views.

**Cause.** A rule's estimate goes by the length of its text. A held view counts as 2 KiB, though each shard compiles its definition anew for it.

**Fix.** A process keeps each compiled pattern once, and [measures it](../../../decisions/storage/one-account.md). Rules, the plan, held views and prepared queries count that against their shares. All shards share a held view's definition.
The pattern for a DNS name takes 115 KB, so 800 such rules now fit 512 MiB if each has its own, and the server ends at 226 MiB. Saved rules that do not fit take turns.

**Cost.** A pattern that is new to the process is weighed, which takes a short query's parse from 26 to 44 µs.

**Test.** `TestAPatternIsKeptOnceAndWeighsWhatItTakes` in `internal/promql/engine`, `TestARulesEstimateCountsWhatItsPatternsCompileTo` in `internal/ruler`, `TestAHeldViewCountsItsDefinition` in `internal/storage/slabs`, and the tests of `tools/memory`.
