package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/store/inventory"
)

// copyFromBest has take copy a shard from one of some stores. What a lesser one has dropped would be gone from the
// copy for good, so it is asked only once the better ones have had inventory.SourceWait.
func (s *Store) copyFromBest(ctx context.Context, names []string, index int, take func(name string) error) error {
	isSilent := func(name string) bool {
		_, open := s.directory.ReplicaOf(name, index)
		return !open
	}
	for until := now() + inventory.SourceWait; ; {
		better := s.directory.BetterFirst(names, index)
		isKnown := !s.directory.MayHearOfBetter(names, index)
		if isKnown && better == 0 || now() > until {
			return copyFromAny(names, take)
		}
		if isKnown && copyFromAny(slices.DeleteFunc(slices.Clone(names[:better]), isSilent), take) == nil {
			return nil
		}
		if !pause.For(ctx, inventory.Every) {
			return ctx.Err()
		}
	}
}

// copyFromAny tries some stores in turn.
func copyFromAny(names []string, take func(name string) error) error {
	if len(names) == 0 {
		return errors.New("no other server holds the shard")
	}
	var errs []error
	for _, name := range names {
		err := take(name)
		if err == nil {
			return nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", name, err))
	}
	return errors.Join(errs...)
}
