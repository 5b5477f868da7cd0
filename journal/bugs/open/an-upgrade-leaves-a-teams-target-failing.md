# A team's target that fails during an upgrade stays failing (open)

**How it showed.** A target whose `up` its team may not write came back with three of its four series. It was still `failing` 200 s later. That was after an upgrade from 0502bb33, and not from 7b64f192.

**Found by.** A tester of [the fix that caused it](../fixed/access/refused-ups-on-a-shared-exporter.md), on real processes.

**Cause.** By reading, the gateway's hash of such a target has changed, so the saved one never has another turn.

**Fix.** None has been tried.

**Test.** `TestARefusedUpRecoversFromAFailureThatAnOlderGatewayReported` is expected to fail.
