# An import faked a reset beside a pusher's last sample, or in a series that passed for dated

**How it showed.** A counter fell in a clean answer where an import met a live sender whose clock differed by 20 s. It was so in 3 of about 16,000 mixes.

**Found by.** A developer, with new seeds of the generated test of imports.

**Causes and fixes.**
- An import's turn was given for a metric that a pusher lacked, and brought the others too. A value within half an interval of a saved one was left to the turns, but a pusher takes none. It now gives way to a pusher's.
- Imports of two scrapers put a series off the turns of the import's `up`, so it passed for dated. A live sender's values then went straight, with no look at the import's. Near imported samples they are now held against those, and one that would fake a reset is hidden and named.

**Cost.** Two reads for a dated series' first live value after an import.

**Test.** `TestAnImportAddsNoScrapeBesideAPushersLast` and `TestImportsOfTwoScrapersFakeNoResetBesideALiveSender` in `internal/cli/importer`.
