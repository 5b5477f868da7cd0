# One damaged small file kept a server down

**How it showed.** With one bit flipped in `server.json`, a server exited and gave wrong advice. So it did with that file or `joined.json` cut short, or without the mark of its store's history.

**Found by.** The outside review of 0.2.

**Cause.** The two files had no checksum, and were believed over the flags and the peers. A store without a mark was taken for another cluster's.

**Fix.** Both have a checksum. A server of a cluster writes a damaged identity anew from its flags, which the log and the peers check, and fetches a ticket again. A store without a mark is set aside and refilled, once all other servers are ready. A server that is alone has nobody to check it, and still stops.

**Test.** `TestAServerStartsThoughTheFilesThatSayWhoItIsAreDamaged` and `TestNoFlippedBitOrCutChangesWhatAFileSays`.

**Cost.** The files have a new field, which 0.2 ignores.
