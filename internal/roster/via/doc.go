// Package via connects pushed series with a target whose up is another producer's.
//
// # The problem
//
// Under honor_labels, as behind a Pushgateway, a target's series keep their own instance. Their up is then mostly in another shard.
// When the scrape fails, the series' shard sees only stale markers from a sender that has no up, which is what an ending looks like.
//
// # Turns are relayed, and verdicts are not
//
//	the up's shard                      any server                     the series' shard
//	shows its Feeds to readers  ──►  Relay: which turns does   ◄──  shows its Listeners: the times of its
//	                                 a listener still lack?          samples and markers, and what it has heard
//	                                          └──── through the log ────►  takes them like an up of its own
//
// A lane is bound, while it is healthy, to the feed that has its last two timestamps. Its markers then wait for that target's
// outcome. A lane that is not bound yet still hears of a failure that shares a timestamp with it, though a moment late.
//
// A turn is a fact, so servers cannot contradict each other, however far their mirrors lag. Nothing that a roster decides
// depends on what is kept here, but only on the batches in its log.
package via
