# Many failing targets of one producer stopped its shard

**How it showed.** After one push with 40,000 failing targets, other hosts got no ack for over 100 s.

**Found by.** The outside review of 0.2.

**Cause.** Each review compared every failing series with every failure.

**Fix.** Each batch or review indexes the failures by time and the ups by label. A series is compared with at most eight ups.

**Test.** `TestFailingTargetsCostInProportionToTheirNumber`.

**Cost.** It takes format 5, as the index does not give the old answers in every case.
