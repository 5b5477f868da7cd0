// Package backup is the format of a backup: a folder with a piece for each stream of the log, which
// holds that stream's state at one position.
//
//	shard-N       a shard's checkpoint, as package rawstore sends it to a peer
//	shard-N-ID    the segments that would make that too large for a bucket
//	control       the plan's sets and learned queries
//	alerts        the rule files, the state of their alerts, and the archives of recording rules
//	final.json    in a final backup: the halt that it was taken in, and whether that has been ended
//	backup.json   the Manifest; written last, so a folder without it is not a backup
//
// Most of a checkpoint is segments, which never change. The backups of a [Series] share those, so each
// copies only the new ones. A shard's piece is then its own file, followed by the segments that it lists.
//
//	20270108T030000.000Z/    a backup, as above
//	20270108T040000.000Z/    the next
//	segments/                files of both, each named after the backup that wrote it
//
// No backup writes a file that another has written. So an interrupted one harms no other.
package backup
