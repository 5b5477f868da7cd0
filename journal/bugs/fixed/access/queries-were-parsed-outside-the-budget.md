# A team's query, or one for the future, was parsed outside the budget

**How it showed.** A regular expression of 2.8 MB took a server of 512 MiB past 1 GiB, and a minute or more of processor time. From any other reader, for the present, it was refused at once.

**Found by.** Independent tests of summaries and of teams.

**Cause.** `KeepingStarts` and `Team.Confine` parsed the text before the engine charged for it.

**Fix.** Both charge first, by `engine.ParseFor` and `Team.ConfineFor`.

**Test.** `TestEveryWayToAQueryChargesForParsingFirst` in `internal/query`.

**Cost.** Such a query is charged for each copy of a long list, so a small server may refuse one that it answers otherwise.
