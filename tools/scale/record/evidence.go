package record

import (
	"slices"
	"time"

	"vouch/tools/scale/api"
	"vouch/tools/scale/world"
)

// OnTime is how long after its timestamp a scrape is usually acknowledged, at most.
const OnTime = 6000

// A Ledger says which of a host's scrapes are saved, and since when that is known.
type Ledger struct {
	Host      int
	Pushes    bool            // and so marks the series of its old pods stale
	Began     int64           // when it first sent anything
	Saved     []Scrapes       // in order
	Late      map[int64]int64 // the latest, by the first server's clock, that each was acknowledged, if that was in the run and not on time
	Unacked   []int64         // sent, but with no verdict. The audit adds to Saved those that it finds
	Unscraped []Pause         // in which its collector was restarted, and so skipped a scrape
}

// A Pause is the time between two of a collector's scrapes, by the first server's clock.
type Pause struct{ From, To int64 }

// Scrapes are those from From to To, both included.
type Scrapes struct{ From, To int64 }

// Has reports whether a scrape is saved.
func (l *Ledger) Has(scrape int64) bool {
	return slices.ContainsFunc(l.Saved, func(s Scrapes) bool { return s.From <= scrape && scrape <= s.To })
}

// Lost returns the first of some scrapes that lies between two saved ones, and was never sent. It passes over a single one
// of a host with a collector: the exporter skips that for a collector that is only a second late, and no scrape has then failed.
func (l *Ledger) Lost(from, to int64) (scrape int64, found bool) {
	for i := 1; i < len(l.Saved); i++ {
		if !l.Pushes && l.Saved[i].From-l.Saved[i-1].To <= 2 {
			continue
		}
		for scrape := max(from, l.Saved[i-1].To+1); scrape <= min(to, l.Saved[i].From-1); scrape++ {
			if !slices.Contains(l.Unacked, scrape) {
				return scrape, true
			}
		}
	}
	return 0, false
}

// Save adds a scrape to Saved.
func (l *Ledger) Save(scrape int64) {
	if l.Has(scrape) {
		return
	}
	i, _ := slices.BinarySearchFunc(l.Saved, scrape, func(s Scrapes, scrape int64) int { return int(s.From - scrape) })
	if i > 0 && l.Saved[i-1].To == scrape-1 {
		l.Saved[i-1].To = scrape
	} else {
		l.Saved = slices.Insert(l.Saved, i, Scrapes{scrape, scrape})
	}
}

// AckedBy reports whether a scrape had surely been acknowledged by t.
func (l *Ledger) AckedBy(h world.Host, scrape, t int64) bool {
	return l.Has(scrape) && !slices.Contains(l.Unacked, scrape) && max(h.TimeOf(scrape)+OnTime, l.Late[scrape]) <= t
}

// An Answer is a reply that was drawn for checking. Only a few of its steps are kept, with any
// point that has no business being there.
type Answer struct {
	api.Query
	api.Reply
	Server    string
	Asked     time.Time // the earliest, by the first server's clock
	NearFault bool
	Steps     []int64
}

// A Reading is one look at a server, from its machine. Counters are since its process or machine started.
type Reading struct {
	Server string
	At     time.Time
	Pid    int

	CPU, MachineCPU   float64 // in seconds
	Resident, Private float64 // in bytes, like the rest
	Received, Sent    float64 // by the machine
	Disk, Written     float64

	Metrics map[string]float64 // the server's own, by name and labels; nil if it gave none
}
