# Two worlds with a second sender are clean and empty (open)

**How it showed.** The world `replica:el replica:ld,phase=7 counter=1` has a clean, empty answer. So has a late collector beside a replica after a deletion, which `tools/worlds` cannot play yet.
Seeds 7700841, 7700901, 7701165 and 7701214 of the simulation fail too, and are not traced.

**Found by.** The developer who tried to fix [a late sender of an ended series](a-late-sender-of-an-ended-series.md).

**Fix.** That attempt mended the first world, and backlogs of over 15 minutes, which were wrong in 16 of 4,000 worlds. It was left out as a whole.

**Test.** None yet.
