# What patterns compile to is not counted, in rules and held views (open)

**How it showed.** 5,600 rules with a pattern for a DNS name were accepted as under 124 MiB. They took a server of 512 MiB past 768, and again at each restart.
A panel with a long matcher did the same once it was opened for 225 values of its variable, and the server then refused new series.

**Found by.** Independent tests of the limits of memory and of held views.

**Cause.** A rule's estimate goes by the length of its text. A held view counts as 2 KiB, though each shard compiles its definition anew for it.

**Fix.** None has been tried.

**Test.** `TestARulesEstimateCountsWhatItsPatternsCompileTo` in `internal/ruler` and `TestAHeldViewCountsItsDefinition` in `internal/storage/slabs` are expected to fail. They show what is not counted.
