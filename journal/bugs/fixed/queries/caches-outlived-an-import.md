# Summaries and caches outlived an import

**How it showed.** After an import of series that had ended over a day before, an open panel lacked them in clean answers. A panel with a long list of hosts counted an imported host that it did not select.

**Found by.** The outside review of 0.2.

**Cause.** The roster forgets such series within a minute. The results cache finds revisions by their producers' series, and so missed the import's. The tables saw the same list of series before and after. The check for strays took it that nothing is ever added to forgotten times.

**Fix.** When a producer forgets series, its revisions that reach back to them count for every query. The tables notice that series were forgotten in between. The check for strays is repeated after a revision. All of that only reads, so the log is applied as before. Keeping imported series in the roster for 15 minutes was rejected: a large import would then pass its producer's limit on labels.

**Test.** `TestSummariesAndCachesFollowAnImportOfSeriesThatAreForgottenAtOnce`.

**Cost.** During an import, the cached points of all panels are computed again from the shards' summaries.
