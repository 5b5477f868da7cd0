// Package consensus decides what one member of the replicated log does. It has no clock, disk or network: a Node
// takes ticks, messages, proposals and finished writes, and gives back messages, results and the next write. So
// the same code runs in a server (package shardlog) and in a seeded simulation (package consensustest).
//
// Each stream is one group of etcd's Raft. This package adds what Raft leaves to its user.
//
// # Disks forget
//
// Raft assumes that a replica remembers all it has promised. Say that A and B acknowledge entry 7 while C is down.
// A is then cut off, and B comes back with last week's disk. B and C are a majority, elect a leader that has never seen
// entry 7, and give its position to another. So here a Raft ID belongs to a disk and not to a member. A disk that is empty, is a copy, has
// lost its end, or is behind what a peer remembers of it, takes new IDs. To Raft, B is then dead, and B' is a stranger:
//
//	voters A B C                  B' has no vote, so B' and C can elect nobody
//	voters A B C, learner B'      A is back, and has committed this with C
//	voters A B' C                 B' has caught up
//
// A move to another member is the same three lines, and so is a recovery, in which the survivor
// starts as the only voter. guard.go notices bad disks, and reconcile.go changes the groups.
//
// A snapshot of a whole volume shows no sign of its age. The machine's memory knows it, unless that has rebooted. The
// replica then takes no part until it has heard from all the other owners, since any one of them may be the only witness.
// If that one has lost its disk, the group goes on with an empty entry, which tells its readers that others may be missing.
//
// # Majorities get lost
//
// If B and C both lose their disks, nothing happens by itself, since A may lack what they had. Recover starts each such
// stream anew from its best replica. Positions may then be used again, so that begins a new History, which
// members adopt as they hear of it. See history.go and recover.go. A reader's checkpoint holds only committed entries,
// so a stream may also start anew from that. See checkpoint.go.
//
// # Bits rot
//
// A committed entry that cannot be read is damaged, and any peer that has the entry replaces it. It costs the replica
// neither its vote nor its other entries. See replay.go and repair.go. If no peer has it, the log is trimmed past it where a
// checkpoint allows, and otherwise it takes a recovery. An entry that the disk gives an error for is never given up.
//
// # What must hold
//
//  1. Within a history, a position has one entry for good, and a proposal has at most one position.
//  2. A Result is given only once a majority of the voters have synced the entry, and in a cluster those are at least two.
//     Only the placement and trims may do with one.
//  3. No vote or acknowledgement leaves before the write that it stands on is synced, and no peer hears of a new
//     history or a distrusted disk before that is synced.
//     A replica may give its readers a user's entry before it has synced that itself, if the others have.
//  4. An ID is never used by a disk that may have forgotten what it promised under it, except as resume and verify allow.
//  5. Nothing but reports passes between members of different histories.
package consensus
