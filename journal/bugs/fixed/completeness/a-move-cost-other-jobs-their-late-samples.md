# After a move, late samples of a series with one sender were left out

**How it showed.** One job of a host moved from a pusher to a collector. Another job only ever had the pusher, and its `pending_count` of 1 arrived after a newer 0. That sample was refused at every retry, or got a 204 and was not saved, and `max_over_time` was a clean 0.

**Found by.** A tester of [the fix for pushes that are sent again](a-misfit-was-saved-when-sent-again.md). It came with that, and was never released.

**Cause.** A late push was held against the saved samples if its producer had two scrapers, whether or not its series had. With a replica label it was also taken for a scrape that another replica may have supplied, since the time of a handover is kept by producer.

**Fix.** The series must be a collector's too, which it stays for two pushes after that one's last sample. And a series remembers whether all of its samples are from one replica, whose late ones are then saved like any pusher's.

**Test.** `TestAMoveLeavesTheLateSamplesOfOtherJobsAlone`.

**Cost.** It is part of format 5. A misfit that is sent again after three newer pushes in a row is saved, and [can fake a reset](../../../limits/senders-that-cannot-be-told-apart.md). A series takes one more spare bit. One that began before format 5, or has had two senders, [can still lose such a sample](../pairs/a-sample-between-two-senders-is-left-out.md).
