package recent

import (
	"math"
	"slices"
)

// These are in milliseconds.
const (
	// LongestReach is how far back a series is worth keeping: an hour's window, with a little offset.
	LongestReach = 65 * 60_000
	// A store whose bands have split starts afresh after one to two of these, so that they join again.
	life = 30 * 60_000
	// If late samples have split them, it does so after one to three of these without any.
	settling = 2 * 60_000
)

// A Store is the kept samples of one producer, whose series it knows by their numbers. The zero value is empty.
// It is for one goroutine at a time.
type Store struct {
	bands      []band
	histograms map[int32]bool // the series that have had one, and are not kept
	version    uint64         // of its wants; 0 while it is empty
	step       int64          // the last that it has been brought to
	through    int64
	renewAt    int64 // or 0 while no series has left its band
	classes    int   // the fewest bands that it could have
	bytes      int
	failed     bool
}

// Empty frees all that it keeps.
func (s *Store) Empty() { *s = Store{} }

// Version is that of the wants which it has been given, or 0 if it needs them again.
func (s *Store) Version() uint64 { return s.version }

// HasFailed reports whether it is empty because its last Advance gave an error.
func (s *Store) HasFailed() bool { return s.failed }

// Bytes is about the memory that it takes.
func (s *Store) Bytes() int { return s.bytes }

// Through is the time up to which it has samples. It is math.MinInt64 if it has none.
func (s *Store) Through() int64 {
	if s.version == 0 {
		return math.MinInt64
	}
	return s.through
}

// Earliest is the oldest step that it can be brought to.
func (s *Store) Earliest() int64 {
	if s.version == 0 {
		return math.MinInt64
	}
	return s.step
}

// Rewind says that samples may have come late, from a time on. The next Advance looks for them.
func (s *Store) Rewind(from int64) { s.through = min(s.through, from-1) }

// HasHistograms reports whether any of some series has been found to have histograms. Such a series cannot be read here.
func (s *Store) HasHistograms(series []int32) bool {
	return slices.ContainsFunc(series, func(i int32) bool { return s.histograms[i] })
}

// AnyHistograms is the same for all series.
func (s *Store) AnyHistograms() bool { return len(s.histograms) > 0 }

// Tidy empties a store if it is better filled afresh for a step.
func (s *Store) Tidy(step int64) {
	hasSplit := s.renewAt != 0 && step >= s.renewAt
	if hasSplit || step-s.step > LongestReach {
		s.Empty()
	}
}

// noteSplit plans a renewal.
func (s *Store) noteSplit(scraped int64) {
	if s.renewAt == 0 {
		s.renewAt = s.step + life + spreadOver(life, scraped)
	}
}

// noteLateness plans a renewal for soon after the samples have stopped coming late, if that has split the bands by their sender's queues.
func (s *Store) noteLateness() {
	if len(s.bands) > s.classes+s.classes/2 {
		s.renewAt = s.step + settling + spreadOver(2*settling, s.bands[0].newest.t)
	}
}

// spreadOver returns some part of a period. Stores that begin together differ in the times of their scrapes, which spreads their later work out.
func spreadOver(period, scraped int64) int64 {
	return int64(uint64(scraped)*0x9e3779b97f4a7c15>>32) % period
}
