# A pair's backlog counted twice beside an import of one metric, or in deleted time

**How it showed.** Both replicas' scrapes were shown, half an interval or a few seconds apart, in clean answers. It was so in 2 of 5,000 mixes.

**Found by.** A developer, with new seeds of the generated test of imports.

**Cause.** No term says who has a series in such a time. Beside an import, each replica's value needed only half an interval of room, which both have if that is how far they are apart. In deleted time, a value was refused between two of a rival's, but not just before the first.

**Fix.** Both go by `publish.Comparison`, and give way to a rival's value that they adjoin or double.

**Cost.** One read for each value that is added to an import's turn.

**Test.** `TestAPairsBacklogCountsOnceBesideAnImportOrADeletion` in `internal/cli/importer`.
