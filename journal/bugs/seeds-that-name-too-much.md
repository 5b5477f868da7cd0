# Some simulated runs name or withhold too much (open)

**How it showed.** In nine runs among about ten thousand new ones, a host is named or a group is withheld though the oracle finds nothing missing there. No value is wrong. Seed 92000842, in which a young pusher splits its pushes by 14 s, passes on version 0.2.

**Cause.** It is not known, nor whether the system or the oracle is wrong in each.

**Fix.** None yet.

**Test.** `TestSeedsInWhichTooMuchIsNamedOrWithheld`, which is expected to fail for each seed.
