# A backlog that follows an import can lose one scrape at its edge (open)

**How it showed.** A live sender brought a backlog after an import. One of its scrapes, about an interval from the nearest that is shown, stayed hidden and was not named. It is so in three of about 5,000 mixes. No imported sample is concerned.

**Found by.** The generated test of imports.

**Cause.** In two of them, an import of one metric had begun its term a little before the other series' first samples, and the live turn passed for supplied. The third is not traced.

**Fix.** None yet. A live turn that is withheld before an import's is named, and one beside an import without `up` adds the series that this lacks. Those ended the other cases.

**Test.** `TestABacklogsScrapeAtTheEdgeOfAnImportIsShownOrNamed` in `internal/cli/importer`, which is expected to fail.
