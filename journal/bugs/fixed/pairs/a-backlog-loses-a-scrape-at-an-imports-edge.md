# A backlog that followed an import lost scrapes at its edge

**How it showed.** A live sender brought a backlog after an import. One of its scrapes stayed hidden and was not named, in three of about 5,000 mixes. The rest of such a backlog could stay hidden too, but was named, so the test let it pass.

**Found by.** The generated test of imports.

**Causes and fixes.** There were four.
- The rule for pieces that are on their way at an upgrade also met the series that a backlog adds to an import of one metric. It took the import's term for a rival's scrape. It no longer applies to an import's.
- The time after an import's end was in the ledger as clean, so no backlog could fill it. It is now freed when a live sender brings a turn for it, as a sender alone would fill it.
- A live turn that was withheld after an import's was named only if that import's interval was known. It is now named once it will not be offered again.
- The end of a term of nobody passed for a scrape, and supplied the next turn. It does so only if a value is there.

**Cost.** One read of a target's series for a turn within half an interval of such an end.

**Test.** `TestABacklogsScrapeAtTheEdgeOfAnImportIsShownOrNamed` in `internal/cli/importer`.
