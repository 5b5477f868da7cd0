# A write token could make up witnesses and receipts

**How it showed.** One sender could pass for eight collectors, or take a host's voice by using its name, and so keep the servers refusing after a jump of their clocks. It could also make up a receipt, which had time named as lost for everybody.

**Found by.** A review of what the documents and tests admit.

**Cause.** Only hosts' and teams' tokens were held to one voice and to signed receipts.

**Fix.** Receipts are signed for every token. Witnesses [stay open](../../open/one-paused-host-holds-up-a-tiny-fleet.md).
One voice for each address was built, and undone. An independent test had two wrong clocks outvote six right ones behind one address, and samples were then saved ten minutes ahead.
One voice for each token was rejected. The chart gives all collectors the same token, so two paused gateways would hold up a fleet of any size.

**Test.** `TestAReceiptIsSignedForEveryToken`.

**Cost.** One ECDSA signature for each reply to a gateway, and under 1 KB for each receipt in a header. A gateway's receipt from before the upgrade is not believed.
