// Package notify brings each Alertmanager up to date with the ledger of alerts.
//
// # The problem
//
// Prometheus puts each change of an alert in a queue, and drops what it cannot deliver. So an alert that fires and ends
// while Alertmanager is away pages nobody. And Alertmanager believes the last word that it gets, so what has waited in
// a queue can resolve an alert that has fired since.
//
// # No queue, and receipts in the log
//
// A link to one Alertmanager works out from the ledger what that Alertmanager should hold now, and posts what differs from
// what the link has told it. When the post returns, the link looks again. Once Alertmanager has accepted the episodes up to
// some position of the stream, the server's next heartbeat carries a receipt. So every server knows what is still owed:
//
//	12:00:00  Alertmanager stops answering
//	12:01:00  DiskFull fires, and at 12:03:00 it ends
//	12:04:00  server a, which notified, is killed, and b takes over
//	12:05:00  Alertmanager is back. No receipt covers the episode, so b sends it as firing until 12:07:00
//
// Alertmanager holds one alert for a set of labels. So if DiskFull has fired again by 12:05:00, the first episode goes out
// beside the second, with the label vouch_episode. One that has long been over is named in a VouchAlertsMissed instead.
//
// The first live server notifies. A server that cannot is mute, and says so in its heartbeats. Then the next one notifies
// too, and so on. A mute server keeps trying. Alertmanager takes the same alert from several servers for one.
//
// # What must hold
//
//  1. Alertmanager hears only what the log has committed, but for the alerts about the cluster itself.
//  2. Every episode reaches Alertmanager at least once, as firing or in a list.
//  3. An alert is resolved only after a step at which it was known to be false, or when its rule has gone.
//  4. A post that arrives late is corrected within one round trip.
package notify
