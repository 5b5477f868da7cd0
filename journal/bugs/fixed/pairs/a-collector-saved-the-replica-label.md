# A collector that took over from one of a pair saved its replica label

**How it showed.** Every series got a twin with `__replica__`, and sums doubled.

**Found by.** The outside review of 0.2.

**Cause.** Only pushes had the label taken off.

**Fix.** A collector leaves it out of `external_labels`, and warns that two collectors are not a pair.

**Test.** `TestAJobCanBeDeletedWithItsCertificate`, whose file has the label.
