# An import that does not fit in `--retention-bytes` pushes newer samples out

**How it showed.** A raw store at its limit had hours 100 to 106, and took in hours 0 to 4 beside live samples. It dropped the hours up to 104, and kept the imported ones. The newest two hours stay, as promised, and answers warn of all time before what was dropped, the import's included.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** Samples go into a file as they arrive, and are dropped a whole file at a time. A file that has imported history and one live sample is as new as that sample.

**Fix.** [Dropping files by their newest samples](the-size-limit-dropped-newer-samples-first.md) helps only a shard that takes no live samples meanwhile. So [files are now cut by time](../../../decisions/storage/retention-in-the-log.md#imports-and-the-limit-on-size) before a newer one goes, and an import that does not fit is refused.

**Test.** `TestAnImportBesideLiveSamplesPushesNoNewerOnesOut` in `internal/storage/rawstore`, and `TestOneSmallDiskHidesNothingElsewhereAndRefusesAnImport` in `internal/storage/store`.
