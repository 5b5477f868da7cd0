package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
)

// Finalizing an upgrade needs neither a leader nor a log, since both of a server's numbers only rise. Each server saves
// them in its identity before it tells them in its probes, and takes the next step from what its peers tell. So the first consent
// is the whole order, and the rest follows after any kill. See package format, and journal/decisions/operating/rolling-upgrades.md.

// formats is how far a server has come with an upgrade.
type formats struct {
	saving    sync.Mutex // orders the writes of the identity
	consented atomic.Int64
	inUse     format.InUse
	skips     atomic.Bool // as in apiv1.Formats
}

// resume takes up the formats of the server's folder, or else that of its backup.
func (s *server) resume(was identity) {
	if was.Format == 0 && s.restore != nil {
		was.Format, was.InUse = s.restore.Format, s.restore.Format
	}
	s.formats.skips.Store(was.Skips || was.Format != 0 && was.Format < format.OldestLive)
	s.formats.consented.Store(int64(max(was.Format, format.OldestLive)))
	s.formats.inUse.Raise(was.InUse)
}

func (s *server) ownFormats() apiv1.Formats {
	inUse := s.formats.inUse.Format() // It is read first, so that it is never beyond the consent.
	return apiv1.Formats{Format: inUse, Consented: int(s.formats.consented.Load()), Newest: format.Current, Skips: s.formats.skips.Load(), Release: s.cfg.Release}
}

// markFolder makes the identity durable, with formats that are at least those given. It must precede any data.
func (s *server) markFolder(consented, inUse int) error {
	s.formats.saving.Lock()
	defer s.formats.saving.Unlock()
	own, id := s.ownFormats(), s.cfg.identity()
	id.Format, id.InUse = max(own.Consented, consented), max(own.Format, inUse)
	id.Skips = own.Skips && id.InUse < format.Current
	if err := writeJSON(s.cfg.identityFile(), id); err != nil {
		return fmt.Errorf("cannot write to --dir: %w", err)
	}
	s.formats.consented.Store(int64(id.Format))
	s.formats.inUse.Raise(id.InUse)
	s.formats.skips.CompareAndSwap(true, id.Skips)
	if id.Format > own.Consented {
		s.log.Info("consented to finalizing the upgrade; no earlier release opens this folder any more", "format", id.Format)
	}
	if id.InUse > own.Format {
		s.log.Info("the upgrade is finalized", "format", id.InUse)
	}
	return nil
}

// followUpgrade returns once the server writes its newest format.
func (s *server) followUpgrade(ctx context.Context) {
	for failing := false; s.formats.inUse.Format() < format.Current && pause.For(ctx, probeEvery); {
		b := s.Backend()
		if b == nil { // It may not know all the members yet.
			continue
		}
		var others []apiv1.Formats
		for _, p := range s.members.others() {
			others = append(others, p.seen.Load().ofOurHistory())
		}
		own := s.ownFormats()
		next := nextFormats(own, others)
		if next == own && !failing {
			continue
		} else if next.Format < next.Newest && !next.Skips {
			s.formats.skips.Store(false)
		}
		err := s.markFolder(next.Consented, next.Format)
		if err != nil && !failing {
			s.log.Error("cannot go on with finalizing the upgrade; still trying; check that the disk is sound and has room", "err", err)
		}
		failing = err != nil
	}
}

// beginInFounded comes before anything is written to a log. A cluster has no way back beyond the format in which it was founded,
// so that needs nobody's consent.
func (s *server) beginInFounded(cluster string) error {
	founded := format.Founded(cluster)
	if founded <= s.formats.inUse.Format() {
		return nil
	} else if err := checkLive(founded, "the cluster"); err != nil {
		return err
	}
	s.formats.saving.Lock()
	s.formats.consented.Store(max(s.formats.consented.Load(), int64(founded)))
	s.formats.inUse.Raise(founded)
	s.formats.saving.Unlock()
	if s.cfg.hasLostIdentity() {
		return nil
	}
	return s.markFolder(0, 0)
}

// isConverting reports whether a majority has come straight from before OldestLive. No release since can then have served, so there is
// none to go back to. Fewer prove nothing, since a server may have been given an old folder or an old backup.
func isConverting(members []apiv1.Formats) bool {
	return 2*countOf(members, func(f apiv1.Formats) bool { return f.Skips }) > len(members)
}

// mayYetConvert reports whether the members that are not heard could make that majority, and none runs the last release.
func mayYetConvert(members []apiv1.Formats, newest int) bool {
	runsLast := slices.ContainsFunc(members, func(f apiv1.Formats) bool { return isHeard(f) && f.Newest < newest })
	return !runsLast && 2*countOf(members, func(f apiv1.Formats) bool { return f.Skips || !isHeard(f) }) > len(members)
}

func isHeard(f apiv1.Formats) bool { return f.Consented != 0 }

func countOf(members []apiv1.Formats, counts func(apiv1.Formats) bool) (n int) {
	for _, f := range members {
		if counts(f) {
			n++
		}
	}
	return n
}

// nextFormats is a server's next step. A member that is not heard has zeros.
func nextFormats(own apiv1.Formats, others []apiv1.Formats) apiv1.Formats {
	members := append(slices.Clip(others), own)
	own.Skips = own.Skips && mayYetConvert(members, own.Newest)
	ordered := own.Consented
	if own.Skips && isConverting(members) { // The conversion needs the newest rules, though a server is down. That one has to be upgraded in any case.
		ordered = own.Newest
		others = slices.DeleteFunc(slices.Clone(others), func(f apiv1.Formats) bool { return f.Skips || !isHeard(f) })
	}
	for _, other := range members {
		ordered = max(ordered, other.Consented)
		own.Format = max(own.Format, other.Format)
	}
	own.Consented = min(ordered, own.Newest)
	byAll := own.Consented
	for _, other := range others {
		byAll = min(byAll, other.Consented)
	}
	own.Format = max(own.Format, byAll)
	own.Skips = own.Skips && own.Format < own.Newest
	return own
}
