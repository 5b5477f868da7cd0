# An import named a pod that had left with its day for the rest of its life

**How it showed.** A part of such a pod's life was imported. The pod was then named as `down` from the last imported sample on, though its object had the rest.

**Found by.** An independent test of the bucket.

**Cause.** The import makes a new producer, whose series seem to stop there. A query joined that with the departed one, and kept the absences of both.

**Fix.** Where one life's series stop within another life, the query reads its selected series there. If each has a further sample within a step, that absence is dropped for the query. The other life says what they lack from then on. It holds whether the import's producer is in the roster or has left too.

**Cost.** A read for each such absence, and 24 bytes for each catalog.

**Left.** [The time after the pod's end](../../open/an-import-names-a-departed-pod-after-its-end.md).

**Test.** `TestAnImportNamesNoDepartedPodAfterItsEnd` in `query`.
