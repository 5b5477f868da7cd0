# A good configuration was refused, and applied all the same

**How it showed.** A job was deleted together with its CA file. Every reload from then on failed, yet the collector went by the new file.

**Found by.** The outside review of 0.2.

**Cause.** A deleted job was kept with no targets, so that the library would mark its series stale, and its client could no longer be made. The rest of a configuration was applied after such an error.

**Fix.** The collector writes those markers itself, and keeps no deleted job. After an error it applies the old configuration again.

**Test.** `TestAJobCanBeDeletedWithItsCertificate`.
