# Samples that were lost just after a failure were clean, if its first zero was lost too

**How it showed.** A pushed target failed, and the first of its `up`'s zeros were lost. It recovered, and a series' next five samples were lost as well. The failure was named, and those five were not.

**Found by.** A developer, in seed 127 of `TestWhatIsMissingIsNamedInWhateverOrderTheRestArrives`, which compares two orders and so passed.

**Cause.** A series that does not come back from a failure is named for 5 more minutes, as its queue may have stalled. That took a marker whose own scrape was known to have failed. One in a hole of its `up` ended the series at the recovery.

**Fix.** A marker counts as that of a failure there too if its `up` comes back from the hole as 0, or begins as 0.

**Test.** `TestSamplesLostAfterAFailureWhoseFirstZeroIsLostAreNamed`.

**Cost.** It takes format 5. A series that did end in such a hole is named for 5 more minutes after the recovery, and answers wait for it as after any failure.
