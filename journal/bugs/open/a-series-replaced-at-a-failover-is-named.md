# A series that is replaced just at a failover is named (open)

**How it shows.** The standby sees a series replaced just after the owner's last scrape, and the owner then stops. The old or the new series is named, for between a tenth of a second and an interval, though the standby had everything. That was so in about 19 of 600 generated pairs, of which I read half.

**Found by.** `TestAPairWithOneHealthyReplicaNamesNobody`, with `-healthy-seeds 600`.

**Cause.** The standby's scrape was too near the owner's to be shown. So the owner's page stands for nearly two intervals after the change, which is longer than two healthy senders may differ.

**Not fixed.** That answer is outdated, so the name is true. Only showing both scrapes would end it.

**Test.** `TestASeriesThatIsReplacedAtAFailoverIsNotNamed`, which is expected to fail.
