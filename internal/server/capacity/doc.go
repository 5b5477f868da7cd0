// Package capacity decides whose new series a server refuses when there is not room for everybody's.
//
// One job that puts an order's number into a label can fill any server. To refuse all new series then would keep out
// every other job's next pod. So a [Keeper] counts the series of each owner, which is the values of job, namespace, team,
// service and app, or the metric where there is no job. When memory is full, it opens a reserve of four shares:
//
//   - The owner that has grown most lately has had its share already, and is refused at once.
//   - Any other may grow by one share.
//   - Once all four are taken, everybody is refused.
//
// An owner that shrinks gets room back, up to one share. More would be unsafe, since memory is freed later than series are forgotten.
//
// The counting reads the rosters' published catalogs beside the log, so saving a sample does nothing for it. The verdicts
// reach the shards through the log, as package quota describes, so replicas agree whatever each of them has counted.
package capacity
