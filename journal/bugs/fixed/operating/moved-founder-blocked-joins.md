# After a founder had moved, no server could join

**How it showed.** A founder's address was changed in every `--members`. The next server to join was given the old one, and its moves never ended.

**Found by.** The outside review of 0.2.

**Cause.** The new address was only in flags, which a server that joins does not have. The placement kept the address of the first day.

**Fix.** A member writes a new address into the placement: its own, or that of a peer which it was given, which the peer gives too, and which works. Two members with different lists therefore cannot undo each other's word. Probes follow the placement, and `--members` may stand beside `--join`.

**Test.** `TestServersThatJoinFollowAFounderToItsNewAddressAndFlags`.
