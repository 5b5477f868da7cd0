package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Behind a Pushgateway, a series' up is another producer's, and mostly in another shard. All that connects the two is
// that a failed scrape stamps its markers and its up alike. So each shard publishes when its pushed targets began to fail, which
// every server has in a replica or a mirror, and lists the pushed markers that it has taken for endings for want of an up. A server that
// finds one time in both tells the marker's shard, through its log. It tells it again once every target that began to fail
// then has recovered, since the marker may have been an ending that only happened to have that time. Nothing that the roster decides depends on either list.
//
// A target that has got a new address fails at a time of its own, while its markers have that of the old address's next turn. There
// the scrape before connects them: the up's last sample and the series' last value were stamped alike, or else both got that turn's marker.

// maxElsewhere bounds both. The oldest go.
const maxElsewhere = 1 << 14

// unexplainedLife is about how long a Prometheus server keeps what it could not send.
const unexplainedLife = 2 * 3600_000

// maxBehind is how far a roster's clock may lag, and it still show whether a failure is over. A server
// whose mirror has stalled would otherwise contradict the rest for as long as that lasts.
const maxBehind = 5000

// A bareEnding is a producer's stale markers at one time, of series that have no up.
type bareEnding struct {
	at       int64
	producer string
	heard    int64
	until    int64 // what the shard has been told: 0, or when the failures of that time ended, or batch.Forever
	follows  int64 // the time of the series' sample before, or 0
}

// A priorScrape is an up's sample before a failure that began out of turn. For any other failure it is the zero value.
type priorScrape struct {
	at     int64
	marker bool
}

func (p priorScrape) key() int64 { return p.at<<1 | int64(bit(p.marker)) }

func priorScrapeOf(key int64) priorScrape { return priorScrape{key >> 1, key&1 != 0} }

// A listedFailure is one that shards publish.
type listedFailure struct {
	from, to int64
	up       uint64 // a hash of its labels, or 0 if its end will not be known
	follows  priorScrape
}

func compareListed(a, b listedFailure) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.up, b.up))
}

func compareEndings(a, b bareEnding) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.producer, b.producer))
}

func (r *Roster) listEnding(e bareEnding) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i, had := slices.BinarySearchFunc(r.bareEndings, e, compareEndings); !had {
		r.bareEndings = slices.Insert(r.bareEndings, i, e)
	} else {
		known := &r.bareEndings[i]
		known.until, known.follows = cmp.Or(e.until, known.until), cmp.Or(known.follows, e.follows)
	}
	for len(r.bareEndings) > maxElsewhere || len(r.bareEndings) > 0 && r.bareEndings[0].heard+unexplainedLife < r.clock {
		r.bareEndings = r.bareEndings[1:]
	}
}

// showBegan adds to the published failures. The caller holds the lock.
func (r *Roster) showBegan(failures []listedFailure) {
	for _, f := range failures {
		r.shownBegan.add(f)
		if f.follows.at != 0 {
			f.from = f.follows.key()
			r.outOfTurn.add(f)
		}
	}
}

// A failureList is in order.
type failureList []listedFailure

func (list *failureList) add(f listedFailure) {
	l := *list
	if i, had := slices.BinarySearchFunc(l, f, compareListed); had {
		l[i] = f
	} else {
		l = slices.Insert(l, i, f)
	}
	if len(l) > maxElsewhere { // Of those that began together, one stays and is never over, as the rest are not known to be.
		l = l[1:]
		l[0].to, l[0].up = batch.Forever, 0
	}
	*list = l
}

// until returns when the last of the failures that began at a time has ended, or 0 if there are none.
func (list *failureList) until(began int64) (until int64) {
	l := *list
	i, _ := slices.BinarySearchFunc(l, listedFailure{from: began}, compareListed)
	for ; i < len(l) && l[i].from == began && until != batch.Forever; i++ {
		until = max(until, l[i].to)
	}
	return until
}

// failedUntil is until of the published failures that an ending may be a part of. The caller holds the lock.
func (r *Roster) failedUntil(e bareEnding) int64 {
	return max(r.shownBegan.until(e.at), r.outOfTurn.until(priorScrape{e.follows, false}.key()), r.outOfTurn.until(priorScrape{e.at, true}.key()))
}

// FailedElsewhere returns a batch for each of the producers whose stale markers, among those that came from a time on, have the
// time at which a target in any of the rosters began to fail, and another when all those have recovered. That takes every
// shard's roster, of which any may be nil. It goes on doing so until the batch is admitted. Any goroutine may call it.
func (r *Roster) FailedElsewhere(all []*Roster, since int64) (batches []batch.Batch) {
	var endings []bareEnding
	r.mu.RLock()
	for _, e := range r.bareEndings {
		if e.heard >= since {
			endings = append(endings, e)
		}
	}
	r.mu.RUnlock()
	until, now, unsure := make([]int64, len(endings)), r.Time(), slices.Contains(all, nil)
	for _, other := range all {
		if other == nil || len(endings) == 0 {
			continue
		}
		behind := other.Time()+maxBehind < now
		unsure = unsure || behind
		other.mu.RLock()
		for i, e := range endings {
			if !behind || e.until == 0 {
				until[i] = max(until[i], other.failedUntil(e))
			}
		}
		other.mu.RUnlock()
	}
	for i, e := range endings {
		b := batch.Batch{Producer: e.producer, Kind: batch.Push}
		switch over := until[i] != batch.Forever; {
		case until[i] == 0:
			continue
		case e.until == 0:
			b.Failing = []int64{e.at}
		case over == (e.until != batch.Forever), over && unsure:
			continue
		default:
			b.Lost = []batch.Span{{From: e.at, To: until[i]}}
		}
		batches = append(batches, b)
	}
	return batches
}

func putListed(e *encoding.Encbuf, failures []listedFailure, clock int64) {
	e.PutUvarint(len(failures))
	for _, f := range failures {
		e.PutVarint64(clock - f.from)
		e.PutVarint64(f.to)
		e.PutUvarint64(f.up)
		e.PutVarint64(f.follows.key())
	}
}

func readListed(d *codec.Decoder, clock int64) (failures []listedFailure) {
	for range d.Count() {
		failures = append(failures, listedFailure{clock - d.Varint64(), d.Varint64(), d.Uvarint64(), priorScrapeOf(d.Varint64())})
	}
	return failures
}
