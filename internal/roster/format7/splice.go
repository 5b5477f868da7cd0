package format7

import (
	"iter"
	"slices"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// A Splice decides what one producer's lanes publish. A producer with one lane needs none.
type Splice struct {
	source   Source
	shared   *publish.Rivals
	schedule *publish.Schedule
	rivals   []laneSet // by lane
	columns  []column  // one for each of the producer's series
	groups   map[uint64]*group
	due      int64 // no wait runs out before this

	open   map[int32]batch.Span // by column; see Unpublished
	holds  map[int64]int32      // counts the waits that hold the seal, by their samples' time
	urgent []int32              // columns to look at in the next Settle
	births []birth              // likewise
}

// A column is what is known of one published series.
type column struct {
	group   *group // nil until a lane has sent it
	tracks  []track
	waiting []wait // by time
	breaks  []batch.Span

	first  int64 // the time of its oldest sample, or batch.Forever
	last   int64 // the time of its newest sample, or batch.Never
	former int64 // the time of the oldest sample of any lane that was released, or batch.Forever
	since  int64 // from here to last it has only values of owner,
	widest int32 // with no gap wider than this
	owner  Lane  // that published the newest sample
	ended  bool  // that sample is a stale marker
	urgent bool
}

// A track is what one lane has sent of one column.
type track struct {
	lane        Lane
	first, last int64
	since       int64 // from here to last it has missed no scrape and sent no marker
	closed      int64 // the time of the last End, or batch.Never
	claimed     int64 // from here to the other lanes' first samples, the schedule gives the series to this lane
}

// A group is the series of one metric and target. They change hands together, so that an answer is one sender's view.
type group struct {
	key     uint64
	columns []int32
	writers []writer

	spellings  map[int32][]int32 // nil until it is needed; see Respellings
	histograms map[int32][]int32 // likewise; see histogramOf
}

// A writer is a lane that has published in a group.
type writer struct {
	lane        Lane
	leads       bool  // among its rivals
	first, last int64 // the times of its oldest and newest published values
	interval    int64 // of any of its series there, for those that have yet to show theirs
}

// unsent is a column that no lane has sent.
var unsent = column{first: batch.Forever, last: batch.Never, former: batch.Forever, owner: nobody}

// New returns the Splice of a producer that is about to get another lane. All that its first has sent is published.
// It resumes if the schedule is from an earlier Splice. shared is the same for all producers of a shard.
func New(source Source, schedule *publish.Schedule, resumes bool, columns int, shared *publish.Rivals) *Splice {
	s := newSplice(source, shared, schedule, columns)
	if resumes { // Its past must stay as it is.
		s.schedule = publish.NewSchedule(source.Sender(0).Name)
	}
	for i, standing := range s.standings(0) {
		s.readBreaks(i, standing)
		s.adopt(0, i, standing)
	}
	s.schedule = schedule
	for i := 0; resumes && i < columns; i++ {
		s.columns[i].former = batch.Never
	}
	return s
}

func newSplice(source Source, shared *publish.Rivals, schedule *publish.Schedule, columns int) *Splice {
	return &Splice{source: source, shared: shared, schedule: schedule, columns: slices.Repeat([]column{unsent}, columns),
		groups: map[uint64]*group{}, due: batch.Forever, holds: map[int64]int32{}, open: map[int32]batch.Span{}}
}

// AddColumn must follow each new series of the producer, whether or not any sample of it is ever offered.
func (s *Splice) AddColumn() { s.columns = append(s.columns, unsent) }

// standings yields the columns of which a lane has sent samples.
func (s *Splice) standings(lane Lane) iter.Seq2[int32, Standing] {
	return func(yield func(int32, Standing) bool) {
		for i := range int32(len(s.columns)) {
			if standing := s.source.Standing(lane, i); standing.Last != batch.Never && !yield(i, standing) {
				return
			}
		}
	}
}

// readBreaks finds those that came shortly before a lane's last sample.
func (s *Splice) readBreaks(i int32, standing Standing) {
	if standing.First >= standing.Last {
		return
	}
	for _, earlier := range s.source.Read(i, "", batch.Span{From: standing.Last - apart, To: standing.Last - 1}) {
		s.column(i).noteSample(earlier.T, earlier.IsMarker())
	}
}

// adopt takes note of what a lane has published before there was a Splice.
func (s *Splice) adopt(lane Lane, i int32, standing Standing) {
	c := s.column(i)
	first := min(standing.First, standing.Last)
	t := c.join(lane)
	t.extend(standing.Last, standing.Marker, 0)
	t.first = first
	c.first = min(c.first, first)
	t.claimed = batch.Never
	s.claim(lane, i, batch.Never, batch.Forever)
	c.extend(lane, standing.Last, standing.Marker, 0)
	s.noteTurn(c.group, lane, first, standing.Interval)
	s.noteTurn(c.group, lane, standing.Last, standing.Interval)
}

// Recall comes before the Offer of a sample from a time at which series were published that are forgotten since. The column may be
// one of those. What was published then counts like the samples of a lane that has been released.
func (s *Splice) Recall(i int32, t, forgotten int64) {
	c := s.column(i)
	known := c.first
	if t >= known {
		return
	}
	for _, saved := range s.source.Read(i, "", batch.Span{From: batch.Never, To: min(forgotten, known-1)}) {
		c.extend(nobody, saved.T, saved.IsMarker(), 0)
		c.former = min(c.former, saved.T)
		if saved.IsMarker() && saved.T < c.last {
			c.beginBreak(saved.T, known)
		}
	}
}

// column returns a column that a lane is about to send.
func (s *Splice) column(i int32) *column {
	c := &s.columns[i]
	if c.group == nil {
		*c = unsent
		s.enter(i, s.source.Group(i))
	}
	return c
}

// enter puts a column in its group.
func (s *Splice) enter(i int32, key uint64) {
	g := s.groups[key]
	if g == nil {
		g = &group{key: key}
		s.groups[key] = g
	}
	place, _ := slices.BinarySearch(g.columns, i)
	g.columns = slices.Insert(g.columns, place, i)
	g.spellings = nil
	g.histograms = nil
	s.columns[i].group = g
}

// track is nil if the lane has never sent the column.
func (c *column) track(lane Lane) *track {
	for i := range c.tracks {
		if c.tracks[i].lane == lane {
			return &c.tracks[i]
		}
	}
	return nil
}

func (c *column) join(lane Lane) *track {
	if t := c.track(lane); t != nil {
		return t
	}
	c.tracks = append(c.tracks, track{lane: lane, first: batch.Forever, last: batch.Never, since: batch.Forever, closed: batch.Never, claimed: batch.Forever})
	return &c.tracks[len(c.tracks)-1]
}

func (t *track) extend(at int64, marker bool, interval int64) {
	t.first = min(t.first, at)
	missed := interval != 0 && at-t.last > widestGap(interval)
	switch {
	case marker && at > t.last:
		t.since = batch.Forever
	case marker && at > t.since:
		t.since = t.last
	case at > t.last && (missed || t.since == batch.Forever || t.closed >= t.last):
		t.since = at
	}
	t.last = max(t.last, at)
}

// extend takes a sample that is published.
func (c *column) extend(lane Lane, t int64, marker bool, interval int64) {
	c.first = min(c.first, t)
	if !marker {
		c.undoBreak(t)
	}
	if t < c.last {
		if t > c.since && (marker || lane != c.owner) {
			c.since = c.last
		}
		c.endBreak(t)
		return
	}
	c.noteSample(t, marker)
	widest := max(t-c.last, int64(c.widest))
	unbroken := lane == c.owner && !c.ended && c.since <= c.last && widest < apart && (interval == 0 || widest <= widestGap(interval))
	if marker || !unbroken {
		c.since = t
		widest = 0
	}
	c.last = t
	c.widest = int32(widest)
	c.owner = lane
	c.ended = marker
}

func (g *group) writer(lane Lane) *writer {
	for i := range g.writers {
		if g.writers[i].lane == lane {
			return &g.writers[i]
		}
	}
	return nil
}

// noteTurn takes a value that is published in a group.
func (s *Splice) noteTurn(g *group, lane Lane, t, interval int64) {
	w := g.writer(lane)
	if w == nil {
		g.writers = append(g.writers, writer{lane: lane, leads: s.leaderOver(g, lane) == nil, first: t, last: t})
		w = &g.writers[len(g.writers)-1]
	}
	w.first = min(w.first, t)
	w.last = max(w.last, t)
	if interval != 0 {
		w.interval = interval
	}
}

// leaderOver returns the rival to which a lane yields in a group, or nil if there is none.
func (s *Splice) leaderOver(g *group, lane Lane) *writer {
	for i := range g.writers { // Two that have only now become rivals both lead, and then the first counts.
		switch w := &g.writers[i]; {
		case w.leads && w.lane == lane:
			return nil
		case w.leads && s.areRivals(lane, w.lane):
			return w
		}
	}
	return nil
}

// takeLead makes a lane the leader of a group, unless a rival has published a later turn than t.
func (s *Splice) takeLead(g *group, lane Lane, t int64) {
	if s.rivalTurns(g, lane).To > t {
		return
	}
	for i := range g.writers {
		if w := &g.writers[i]; w.lane == lane || s.areRivals(lane, w.lane) {
			w.leads = w.lane == lane
		}
	}
}

// rivalTurns bounds the times of the values that a lane's rivals have published in a group.
func (s *Splice) rivalTurns(g *group, lane Lane) batch.Span {
	turns := batch.Span{From: batch.Forever, To: batch.Never}
	for _, w := range g.writers {
		if s.areRivals(lane, w.lane) {
			turns = batch.Span{From: min(turns.From, w.first-1), To: max(turns.To, w.last)}
		}
	}
	return turns
}

// claim gives a lane the published samples of a column from one time until before another.
func (s *Splice) claim(lane Lane, i int32, from, until int64) {
	s.schedule.Assign(s.source.Labels(i), s.source.Sender(lane).Name, from, until)
}

// Schedule says who has published what.
func (s *Splice) Schedule() *publish.Schedule { return s.schedule }

func (s *Splice) Owners(i int32) publish.Owners { return s.schedule.Of(s.source.Labels(i)) }

// Oldest returns the time of the first sample of a published series, or batch.Forever.
func (s *Splice) Oldest(i int32) int64 { return s.columns[i].first }

// LastRun returns the lane whose values a published series ends with, and the time from which it has only those, or batch.Forever.
// It also returns the time of any lane's oldest sample.
func (s *Splice) LastRun(i int32) (owner Lane, since, sentFrom int64) {
	if s.columns[i].group == nil || s.columns[i].ended {
		return nobody, batch.Forever, batch.Never
	}
	c := &s.columns[i]
	sentFrom = batch.Forever
	for n := range c.tracks {
		sentFrom = min(sentFrom, c.tracks[n].first)
	}
	return c.owner, c.since, sentFrom
}
