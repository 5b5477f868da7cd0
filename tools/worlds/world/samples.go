package world

import (
	"fmt"
	"slices"
)

// The metrics that a scraper adds.
const (
	Up    = "up"
	Count = "scrape_samples_post_metric_relabeling"
)

// A Series is one of the target's.
type Series struct {
	Metric     string
	Index      int
	Relabelled bool
}

func (s Series) String() string {
	name := s.Metric
	if s.Index > 0 {
		name += fmt.Sprint(s.Index)
	}
	if s.Relabelled {
		name += "'"
	}
	return name
}

// Exposed reports whether the series is on the target's page.
func (s Series) Exposed() bool { return s.Metric != Up && s.Metric != Count }

// Marker is the value that stands for a stale marker.
const Marker = -1

// A Sample is a value or a marker.
type Sample struct {
	Series Series
	T, V   int
}

func (s Sample) String() string {
	if s.V == Marker {
		return fmt.Sprintf("%v@%d=stale", s.Series, s.T)
	}
	return fmt.Sprintf("%v@%d=%d", s.Series, s.T, s.V)
}

// A Message is a sample on its way.
type Message struct {
	Sample
	Turn int // the time of the scrape that it is from
	Due  int // when it reaches the cluster. A collector decides that for itself
}

// Metric is the name of the series that the target exposes.
func (w World) Metric() string {
	if w.Counter == 1 {
		return "x_total"
	}
	return "x"
}

// Page returns what a sender reads from the target at a turn.
// The values rise with time until the reset, and no two scrapes have the same unless the series is dated.
func (w World) Page(sender int, turn Turn) (page []Sample) {
	if !turn.Act.Succeeds() || turn.T < w.From || w.Until != 0 && turn.T >= w.Until {
		return nil
	}
	s := w.Senders[sender]
	read := turn.T - s.Skew + s.Slow
	v := 100_000 + 10*read + sender
	for n, reset := range []int{w.Reset, w.Again} {
		if reset != 0 && read >= reset {
			v = 10*(read-reset+1) + sender + 5*n
		}
	}
	for i := range w.Wide {
		switch series := (Series{w.Metric(), i, turn.Act.Relabels()}); {
		case turn.Act.Lacks(series):
		case w.IsDated(series):
			t := measured(series, read)
			page = append(page, Sample{series, t, 100_000 + 10*t})
		default:
			page = append(page, Sample{series, turn.T, v})
		}
	}
	return page
}

// Scrape returns the page, followed by the samples that the scraper adds.
func (w World) Scrape(sender int, turn Turn) []Sample {
	page := w.Page(sender, turn)
	if w.NoUp == 1 {
		return page
	}
	up := Sample{Series{Metric: Up, Relabelled: turn.Act.Relabels()}, turn.T, 0}
	if turn.Act.Succeeds() {
		up.V = 1
	}
	if w.Count == 0 && w.Senders[sender].Kind != Collector {
		return append(page, up)
	}
	return append(page, up, Sample{Series{Metric: Count, Relabelled: turn.Act.Relabels()}, turn.T, len(page)})
}

// Stored returns what a Prometheus in the sender's place would have in its own storage.
//
// A scrape loop marks the series that its last scrape had and this one lacks. A loop that is stopped marks all its
// series as of its next turn, but only 1.1 intervals later, and not if another loop has written them by then or the process has gone.
func (w World) Stored(sender int) (stored []Message) {
	s := w.Senders[sender]
	turns := w.Turns(sender)
	var had []Sample // by the loop's last scrape
	for i, turn := range turns {
		if len(had) > 0 && !sameLoop(turns[i-1].Act, turn.Act) {
			last, next := turns[i-1], turns[min(i+1, len(turns)-1)].Act
			if turn.Act != Down && next != Down && !sameLoop(last.Act, next) {
				t := last.T + last.Interval
				for _, old := range had {
					stored = append(stored, Message{Sample{old.Series, t, Marker}, t, t - s.Skew + last.Interval*11/10})
				}
			}
			had = nil
		}
		if !turn.Act.Scrapes() {
			continue
		}
		has := w.Scrape(sender, turn)
		done := turn.T - s.Skew + s.Slow
		for _, sample := range has {
			stored = append(stored, Message{sample, turn.T, done})
		}
		for _, old := range had {
			if !slices.ContainsFunc(has, func(s Sample) bool { return s.Series == old.Series }) {
				stored = append(stored, Message{Sample{old.Series, turn.T, Marker}, turn.T, done})
			}
		}
		had = slices.DeleteFunc(has, func(s Sample) bool { return w.IsDated(s.Series) })
	}
	return stored
}

func sameLoop(a, b Act) bool { return a.Scrapes() && b.Scrapes() && a.Relabels() == b.Relabels() }

// Messages returns what a sender sends.
func (w World) Messages(sender int) []Message {
	s := w.Senders[sender]
	turns := w.Turns(sender)
	messages := slices.DeleteFunc(w.Stored(sender), func(m Message) bool {
		return slices.ContainsFunc(turns, func(turn Turn) bool { return turn.T == m.Turn && turn.Act.Drops(m.Series) })
	})
	for i := range messages {
		m := &messages[i]
		if s.Kind == Import {
			m.Due = w.Settled() + s.Lag
			continue
		}
		if w.Spread > 0 {
			m.Due += Shuffle(m.Sample) % w.Spread
		}
		if m.Turn < w.Begin() && s.Held == 0 {
			continue
		}
		m.Due = max(m.Due, s.Held) + s.Lag
		if m.Series.Metric == Up {
			m.Due += max(s.UpLag, 0)
		} else {
			m.Due += max(-s.UpLag, 0)
		}
		if stalled := w.Begin() + s.Later; m.Due >= stalled {
			m.Due = max(m.Due, stalled+s.Stall)
		}
		for w.IsPaused(m.Due) {
			m.Due++
		}
	}
	return messages
}

// NeighbourInterval is how often the target of [World.Beside] is scraped.
const NeighbourInterval = 10

// NeighbourScrapes returns a sender's scrapes of that target, by their times. They are never late.
func (w World) NeighbourScrapes(sender int) map[int][]Sample {
	healthy := w
	healthy.Senders = make([]Sender, len(w.Senders))
	scrapes := map[int][]Sample{}
	turns := w.Turns(sender)
	for t := 5 + 3*sender; t <= w.End(); t += NeighbourInterval {
		isDown := func(turn Turn) bool { return turn.Act == Down && turn.T <= t && t < turn.T+turn.Interval }
		if w.Both == 0 || !slices.ContainsFunc(turns, isDown) {
			scrapes[t] = healthy.Scrape(sender, Turn{T: t, Act: OK})
		}
	}
	return scrapes
}

// Shuffle gives each sample an arbitrary rank, which is the same in every run.
func Shuffle(s Sample) int {
	h := uint64(s.V<<32+s.T<<16+s.Series.Index<<8+len(s.Series.Metric)) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0x9e3779b97f4a7c15
	return int(h >> 40)
}
