# Where imports of several scrapers meet, a scrape can be hidden or a reset faked (open)

**How it showed.** One target was imported from two or more scrapers, in times that overlap, and some of its samples were deleted. It was so in 3 of about 20,000 mixes.
In seed 60328 a counter falls in a clean answer, where a scraper whose clock is 20 s off has filled a deleted time. In 40951 one live scrape is neither shown nor named, and in 61252 one imported sample just before a deleted time of a moved day.

**Found by.** A developer, with new seeds of the generated test of imports.

**Cause.** All imports are one sender. In 40951 the import's term has a turn whose counter is not published, and `completeImport` takes a turn with an `up` for the whole page. The other two are not traced.

**Fix.** None has been tried.

**Test.** `TestImportsOfSeveralScrapersMeetLikeOne` in `internal/cli/importer` is expected to fail.
