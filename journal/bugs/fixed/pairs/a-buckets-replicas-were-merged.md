# An import from a bucket merged two scraping replicas

**How it showed.** Two pods of one Prometheus had both scraped for two minutes of a rolling update. The import succeeded, and clean answers had 28 scrapes for 20, a reset, and an increase of 5,239,235 for 300. So it was for one shared target among 201, and for a pair that scrapes every 10 minutes. No release has it.

**Found by.** An independent test of the operator's tools.

**Cause.** A site's blocks are merged before they are sent, so the shards cannot tell its replicas apart. The command's check was a sample: 128 series, and ten interleaved gaps in a row of at most 5 minutes.

**Fix.** Before it sends any of a site, the command holds every sample that only one replica has against the others', by the comparison that the shards use for two imports. One that would double a scrape or fake a reset refuses the site. Receivers' copies, and a handover without an overlap, pass.

**What is left.** The operator joins such replicas, with `--blocks`, `--from` and `--until`. Two scrapers whose blocks have the very same labels pass for one. A series' own label wins over `--label`, as it does over an external label in a push; otherwise history and live samples would have different names.

**Cost.** The series that several replicas have are decoded once more, one at a time. That was not timed.

**Test.** `TestReplicasBlocksAreRefusedIfAnyScrapeWouldCountTwice` in `internal/cli/importer`.
