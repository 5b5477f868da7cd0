# Targets that a reload removed never ended if a pattern of their job matched no file

**How it showed.** A job read `*.json` and `*.yml` from two folders, and had no file of the second kind. A reload took one folder out. Its targets were named for good, and paged after five and a half minutes.

**Found by.** A tester of [the fix that caused it](a-reload-of-discovery-ended-healthy-targets.md).

**Cause.** A source with such a pattern never counts as having answered, since at a start its folder may have yet to be mounted. That fix asked the same after a reload.

**Fix.** After a reload it is enough that the source has some file, and that each has been read.

**Test.** `TestAPatternThatMatchesNoFileKeepsNoTargetThatAReloadHasRemoved` in `internal/collector/scraper`.

**Cost.** If a reload leaves a source with no file at all, the targets that it had stay named until it has one, be that an empty list.
