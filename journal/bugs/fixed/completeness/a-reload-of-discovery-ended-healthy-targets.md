# A reload that changed a source of discovery ended its healthy targets

**How it showed.** A reload changed the `refresh_interval` of an HTTP source, whose next answer then failed once or took 20 s. The sum of ten healthy targets was a clean 2, and paged. With a wrong token that would have lasted, and nobody was named.

**Found by.** A tester of the clients and connectors.

**Cause.** To the library, a change of any setting makes another source, and it drops the old one's targets at once. The collector took any target that it had scraped in this run, and that was no longer listed, for removed.

**Fix.** A source that a reload brings to a job inherits the parts of those that the same reload takes from it: their URLs, files, DNS names, services and namespaces. A target of such a part ends only once the new source [has answered](one-slow-service-ended-its-targets.md). Until then no seal passes its next scrape, as if that scrape were slow. Releasing the seals was tried first, and left its last values clean. The targets of a job or source that is only removed end as before.

**Test.** `TestATargetIsMissedUntilTheSourceThatHasReplacedItsOwnAnswers`, `TestATargetThatAReloadHasReallyRemovedEndsAndIsNeverNamed`, `TestOnlyTheTargetsOfAReplacedSourceMayReturn`.

**Cost.** The targets are not scraped until the new source answers. Answers wait for them within their `max_staleness`, and then they are named for that time, and page as down after five and a half minutes. Other targets of the same producer are named with them, and the collector keeps their samples in memory for as long.
