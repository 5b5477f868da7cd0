package shard

import (
	"vouch/internal/roster"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/format"
)

// Narrow is [roster.Roster.Narrow] for a checkpoint and its samples. It goes by the rules that a replica would open those with.
func Narrow(producerLabel string, raw Raw, saved rawstore.State, stays func(producer string) bool, suffix string) ([]byte, error) {
	r, err := roster.Restore(producerLabel, saved.Data)
	if err != nil {
		return nil, err
	}
	r.SetFormat(max(saved.Format, format.OldestLive))
	r.Attach(&rawSamples{store: raw}, nil)
	return r.Narrow(stays, suffix)
}
