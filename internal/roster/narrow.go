package roster

import (
	"slices"

	"vouch/internal/wire/batch"
)

// Narrow returns a checkpoint with only some of its producers, for one of the shards into which its own is divided.
// What holds for a whole shard, such as its outages and losses, holds for each of those. So does what was refused of producers
// for which there was no room. Their stand-in gets the suffix in the shards where it does not stay, to keep its name unique.
// The roster must have been restored and given its store, since an older format's pairs are converted by their samples. It is of no use afterwards.
func (r *Roster) Narrow(stays func(producer string) bool, suffix string) ([]byte, error) {
	r.producers = slices.DeleteFunc(r.producers, func(p *Producer) bool { return p != r.standIn && !stays(p.ID) })
	for i, p := range r.producers {
		p.Index = i
		if !stays(p.ID) {
			p.ID += suffix
		}
	}
	r.held = slices.DeleteFunc(r.held, func(b batch.Batch) bool { return !stays(b.Producer) })
	checkpoint := r.AppendSilences(r.AppendLate(r.Checkpoint(), r.lateWanted), r.savedSilences)
	return checkpoint, r.Err()
}
