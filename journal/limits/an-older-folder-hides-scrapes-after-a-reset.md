# A collector with an older folder is hidden after a reset (a limit)

**How it showed.** A lone collector lost its folder, ran on a new one for 40 s, and got the older one back. Its target was reset twice under the new folder, and once more before the older one's first scrape.
Ten good scrapes, from 26 to 43 s after the last published one, are only under `__sender__`. The failed scrapes between them have their `up` of 0 published. The next good scrape, after 67 s, is shown.

**Found by.** [A tester's recorder](../checks/promise-check-16.md), seed 180021. Its servers were reopened and asked about each second of that time: every answer named the host as `down`, and none was clean.

**Cause.** Each folder has a lane, so the return is a change of hands, which must fake no reset. The counter fell across it, from 7,208 to 125.
`joinsAfterReset` wants the new lane to have seen more falls than the old, and it had seen one against two. `isLaterByClocks` wants readings in step, and the lanes never ran together.
So whole turns are withheld until `--max-ahead` and an interval have passed. This was read from the stored samples and the code, and a model with two resets does the same. The run itself was not traced.

**Why it is a limit.** By their samples, two resets and a fall look like a sender whose clock is fast. Offering the turns again, and admitting that fall, faked a reset in another test. Two lanes of one machine share a clock, so their dates show their order. That needs a collector to be known by its machine, as does [a removal after a lost folder](../bugs/fixed/completeness/a-removal-after-a-lost-folder-is-named.md).
That two lanes never overlap is not enough, since one's clock may be fast.

**Test.** `TestACollectorThatGetsAnOlderFolderBackIsShown` demands that the time is named, if there were resets.
