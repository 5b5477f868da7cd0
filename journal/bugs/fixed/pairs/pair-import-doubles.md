# Importing one of a pair doubled the time in which both had pushed

**How it showed.** After steps 3 and 4 of the guide to moving, `sum_over_time` went from 10 to a clean 20 for series that followed the other replica.

**Found by.** The outside review of 0.2.

**Cause.** An imported batch has no replica, so it went past the choice between them, and its timestamps differ from those that were saved.

**Fix.** A producer remembers when its replicas began to push. From then on an imported sample is saved only if its series has none for that scrape.

**Test.** `TestAnImportOfOneReplicaIsCountedOnce` in `internal/collector/receive`.

**Cost.** The checkpoint of format 5 has one more number for each producer with replicas.
