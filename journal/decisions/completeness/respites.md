# A merged absence keeps the times between its parts

> Current. Why one failed scrape a day no longer withholds most of a year.

## The problem

A producer keeps 128 closed absences, and 96 that are derived from stale markers. Beyond that they are merged, and a merged one counted against coverage throughout.
With one failed scrape a day for 400 days, `sum(x)` of that host was refused two scrapes after the failure on 271 days if the days were pushed one by one, and on 304 if they were imported.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| A cap that grows with the retention | Choosing what to merge, encoding a delta and weighing a pair's lanes each take the square of the count, at every failure. A target that flaps for a year would hold up its log. |
| Listing the parts, and naming the host only in those | A lane, and a pair's splice, take all of an absence's span for named, and so name nothing else there. A part that one of them had left out for that reason would become a clean answer that lacks samples. |
| **Listing the times between the parts, for coverage alone** | Chosen. |

These *respites* are a field of the extent, so whatever cuts an absence into pieces carries them along. They list what is *not* missing, so whatever lengthens one counts more and never less.
Only times of ten minutes or more are kept, the longest 512 of them, at about 7 bytes each. A target that fails every other minute has none, and costs what it did.
In a pair, one lane's absence no longer stands in for the other's where it has a respite that the other lacks.

Both cases now have 0 such days, and all 400 failures still withhold their own step.

## A wrong guess

With respites in `Bounded` alone, the import still had 304 days: the derived absences have a cap of their own, which merges all the oldest into one. With 128 respites that left 176.

## What stays

A host is still *named* in a respite, and an export lists the whole span as a gap. One that fails more than about 600 times within a single import loses its shortest respites.
