// Package quota is how servers tell a shard which series not to take.
//
// A shard's replicas must refuse the same samples, but what calls for a refusal is known only outside the shard: a server's
// memory is full, a team has too many series in all shards together, an administrator has dropped a metric. So each
// server puts a [List] in its ticks, about once a second, and every replica reads the same lists from the log into a [Set].
//
//	{team="search"}  room for 120 more series, and then "team search has its 5000 series"
//	{job="leaky"}    no room: "a server's memory is full"
//	debug_seconds    dropped: taken from nobody, and missed by nobody
//
// What must hold:
//
//   - A set is a pure function of the lists and of the series that it was asked about.
//   - Nobody asks about a series that is carrying on, so quotas cost its samples nothing.
//   - A quota lapses only when a later list is heard. One that is in force when all servers stop is in force when they start.
package quota
