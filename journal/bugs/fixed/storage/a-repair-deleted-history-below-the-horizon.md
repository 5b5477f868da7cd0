# A repair deleted history that was imported after a raised retention

**How it showed.** One bit flipped on one of three servers. After the repair it had 5,040 of 5,760 samples, and later passed that on to its peers.

**Found by.** An independent test of the fixes that came before.

**Cause.** Repairs took all before the horizon for dropped. The horizon stays when the floor is lowered.

**Fix.** A replica asks its peers for all that the floor shows. What none has counts as dropped only where some replica may have dropped it since the floor was lowered, and otherwise as lost.

**Test.** `TestHistoryBelowTheHorizonIsRepairedOrCountedAsLost` in `rawstore`.

**Cost.** Where the limit on size has left replicas unequal, the repair of older history needs every peer. Damage there on all replicas gets only the retention's warning.
