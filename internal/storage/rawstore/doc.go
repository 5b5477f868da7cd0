// Package rawstore keeps one shard's raw samples, with checkpoints that survive a power cut, are repaired from other
// replicas, and can be sent to one.
//
// # The problem
//
// Once the log is trimmed, this is a sample's only home. Prometheus's TSDB would write every sample to a second log, does not
// sync it, and gets past damage in silence, after which a server would certify answers that lack samples. Nor can it use what a shard knows:
// that series come by the host, at one time, and that hosts are alike. So this store has no write-ahead log, keeps a host's
// series together in bundles, and checks every byte that it reads.
//
// # An example
//
//	append       h7's scrape of 12:00:00 goes into the head, in memory. The catalog has its series' labels
//	checkpoint   at position 500 the head is written out as a segment, and then a manifest that lists it
//	merge        small segments become larger ones in the background, with aggregates for long windows
//	power cut    Open keeps what the manifest lists, and the shard applies its log again from 501
//	damage       a query meets a bad checksum, takes those series and times from another replica, and the file is written anew
//
// A late sample needs no path of its own. It goes into the head, and a read sorts a series if it meets one out of order. A shard's folder holds:
//
//	segment-X   samples, or a cold index of the labels of series that have ended;
//	            synced when written, and never changed
//	manifest    the checkpoint: its segments' sizes and checksums, the catalog, the owner's state
//	damaged/    files whose damage could not be repaired, for a person to look at
//
// # What must hold
//
//  1. After Open, the DB holds exactly the samples that it held at the last [Mark] that was saved. A crash, a clean stop and a
//     peer's snapshot all take that one path.
//  2. A segment is synced before a manifest names it, and is deleted only when no manifest and no read needs it, unless the retention
//     drops it from a full disk.
//  3. Damage is never a shorter answer. A read gets the samples from some replica, or fails.
//  4. A failed read is no proof of damage. Only a wrong checksum, or a file that is missing or short, can make samples lost.
package rawstore
