# A collector's receipt could go unheeded, so that a loss was not named

**How it showed.** With real processes and one gateway, in two ways. All six servers are rolled back, and the three that the gateway was not writing to start first.
Or all disks are emptied, and the founders begin again, while the gateway was writing to a server that had joined. No answer warned of the lost time, though [the gateway had a receipt](../storage/disks-that-fail-together-said-nothing.md).

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only the owners of a shard can judge a receipt for it. Any other server passed over it and gave a new one, and the collector kept only the newest.
And a new cluster knows a receipt of the old one by its giver's address, which for a server that had joined is none of the founders'.

**Fix.** A collector also keeps each server's last receipt, and shows it to that server beside the newest. One that has given none is shown the receipt in `--dir`. A server that has joined gives its receipts at a founder's address.

**Test.** `TestAServerIsShownItsOwnReceiptThoughAnotherHasGivenANewer` in `collector/uplink`, `TestAHostTellsEmptiedFoundersWhatTheyHaveLostOnlyWithTheirSignature` in `tools/e2e`, and `TestAServerThatHasJoinedGivesReceiptsAtAFoundersAddress` in `storage/store`.

**Cost.** `Vouch-Receipt` has a second value in the first request after a change of server.
