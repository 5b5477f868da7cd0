# Two hosts could make up a receipt, and one host's true receipt was not believed

**How it showed.** In a review. Two hosts' tokens could have an outage named as lost, or the time before the founding, or any time since a restore or a recovery. Rules that read it were then unknown. And if only one host was left to tell of a true loss, answers stayed clean.

**Found by.** A reviewer of an earlier fix.

**Cause.** [A receipt](../storage/disks-that-fail-together-said-nothing.md) had nothing to prove it, so a second host's word stood in for that.

**Fix.** A server signs a host's receipt with the key of its certificate, and adds the certificate. Any server of the same authority can check that, though the signer and every disk are gone. It does so only for a receipt that shows a loss. One such receipt is enough, and any other from a host's token is dismissed.

**Test.** `TestAHostTellsEmptiedFoundersWhatTheyHaveLostOnlyWithTheirSignature` in `tools/e2e`, `TestOnlyAServerOfTheAuthorityCanSign` in `wire/access`, and `TestAReceiptShowsThatTheOnlyVolumeWasRolledBack` in `storage/store`.

**Cost.** For each request with a host's token, one signature, and a header of about 750 bytes each way. A cluster that is founded again under a new authority believes only gateways' receipts of the old one.
