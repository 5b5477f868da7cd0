package rosterview

import (
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/roster/moved"
	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
)

const (
	// CutLife is how long a published position can still be read.
	CutLife = 15 * time.Minute
	// TidyEvery is how often old series and old history are dropped.
	TidyEvery = 60_000
)

// A View is one shard's roster as it was at each published position of the last CutLife.
type View struct {
	label string // the producer label's name

	refusal        atomic.Pointer[Refusal]
	publishedLost  atomic.Pointer[Losses]
	shownImportCut atomic.Int64
	moved          atomic.Pointer[moved.Days]
	awaitedAt      atomic.Uint64
	bornAt         atomic.Uint64
	deletedAt      atomic.Uint64 // the position of the last deletion, published or not
	deletionsNoted atomic.Uint64 // rises with each deletion, and again when that is published
	returnCount    atomic.Pointer[returnCount]
	feeds          via.Feeds // these two have locks of their own
	listeners      via.Listeners

	// These belong to the goroutine that publishes.
	emptiedAt int64 // see releaseEmptied
	items     []Row // staged for the next publication

	mu           sync.RWMutex // guards what follows, and each Trail
	byID         map[string]*Trail
	deleting     []deletion // since the last publication
	metadata     MetadataSet
	published    []Row         // by producer
	seals        []recentSeals // likewise
	changes      changeLog     // of those that other selectors may now match
	transitions  changeLog     // of those that did anything but carry on
	sharedScopes sharedScopes
	forgotten    int64 // the newest sample of any series that is in no catalog any more
	publications []Publication
	oldest       uint64     // the first position that can still be read
	newEndings   int        // since boundUndos last looked
	forgotAt     uint64     // the last at which series were forgotten
	revisions    []Revision // only appended to, or cut from the front
	orphans      []Revision // in no order: those that may be of series which have been forgotten since
	unlisted     uint64     // the last position whose revisions may be missing there
	deletions    []deletion // never empty once there is a publication
	began        uint64     // the deletions up to this position are not known
	shownOutages []batch.Span
	shownMinutes []RevisedMinute
	shownMoved   *moved.Days
	deltas       deltaLog
	index        index
	resumedAt    uint64              // the first position, if it had producers already
	prelude      *Prelude            // or nil, as it is once that position has expired
	unsteady     map[*Trail]struct{} // absent, or in another state at some position that is kept
}

// New returns a view with no position. label is the producer label's name.
func New(label string) *View {
	return &View{label: label, forgotten: batch.Never, byID: map[string]*Trail{}, metadata: MetadataSet{}, unsteady: map[*Trail]struct{}{}}
}

// A Publication is the shard at a published position.
type Publication struct {
	Position    uint64
	Clock       int64
	ImportCut   int64
	transitions int   // the end of the log of transitions
	forgotten   int64 // the newest sample in the series that had been forgotten by then
}

// ImportCut is the time before which an import has left out some producer's history, or zero.
func (r *View) ImportCut() int64 { return r.shownImportCut.Load() }

// RelayTurns returns the batches that tell this shard's lanes of the scrapes of other producers' targets, for the lanes that
// have changed since a time. That takes every shard's roster, of which any may be nil. Any goroutine may call it.
func (r *View) RelayTurns(all []*View, since int64) []batch.Batch {
	var shards []*via.Feeds
	for _, other := range all {
		if other != nil {
			shards = append(shards, &other.feeds)
		}
	}
	return r.listeners.Relay(shards, since)
}

// AppendCatalogs appends the newest published catalog of every producer, by Producer.Index. Any goroutine may call it.
func (r *View) AppendCatalogs(all []*Catalog) []*Catalog {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i := range r.published {
		all = append(all, r.published[i].Catalog)
	}
	return all
}
