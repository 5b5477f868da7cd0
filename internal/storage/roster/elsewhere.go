package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Behind a Pushgateway, a series' up is another producer's, and mostly in another shard. All that connects the two is
// that a failed scrape stamps its markers and its up alike. So each shard publishes when its pushed targets began to fail, which
// every server has in a replica or a mirror, and lists the pushed markers that it has taken for endings for want of an up. A server that
// finds one time in both tells the marker's shard, through its log. It tells it again once every target that began to fail
// then has recovered, since the marker may have been an ending that only happened to have that time. Nothing that the roster decides depends on either list.

// maxElsewhere bounds both. The oldest go.
const maxElsewhere = 1 << 14

// maxBehind is how far a roster's clock may lag, and it still show whether a failure is over. A server
// whose mirror has stalled would otherwise contradict the rest for as long as that lasts.
const maxBehind = 5000

// A bareEnding is a producer's stale markers at one time, of series that have no up.
type bareEnding struct {
	at       int64
	producer string
	heard    int64
	until    int64 // what the shard has been told: 0, or when the failures of that time ended, or batch.Forever
}

// A listedFailure is one that shards publish.
type listedFailure struct {
	from, to int64
	up       uint64 // a hash of its labels, or 0 if its end will not be known
}

// listed must give the same after a checkpoint, or servers would contradict each other about a recovery again and again.
func (f failure) listed() listedFailure {
	if f.late {
		return listedFailure{from: f.from, to: batch.Forever}
	}
	return listedFailure{f.from, f.to, f.up.Hash()}
}

func compareListed(a, b listedFailure) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.up, b.up))
}

func compareEndings(a, b bareEnding) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.producer, b.producer))
}

// speaksOfOthers reports whether a batch may be a part of a scrape that had other producers' series too. Nothing that a
// host's token sends goes into either list, or it could have others named, or crowd their failures out.
func (in *Intake) speaksOfOthers() bool {
	return in.batch.Kind == batch.Push && !in.batch.Imported && !in.batch.Confined()
}

func (r *Roster) listFailure(in *Intake, f listedFailure) {
	if in.speaksOfOthers() && len(r.began) < maxElsewhere {
		r.began = append(r.began, f)
	}
}

// noteBareEndings takes a push once its samples have extended their series.
func (r *Roster) noteBareEndings(in *Intake) {
	p, noted := in.Producer, batch.Never
	var succeeded map[jobScrape]bool
	for i := range in.Samples {
		s := &in.Samples[i]
		if !s.isMarker() || s.T == noted || p.series[s.Series].has(isUp) {
			continue
		}
		t := r.targetsOf(in)
		if _, own := t.began[s.T]; own || t.foreign[s.T] != nil || t.of(s.Series) != nil {
			continue
		} else if succeeded == nil {
			succeeded = in.scrapesWithValues()
		}
		if !succeeded[in.scrapeOf(s)] {
			noted = s.T
			r.listEnding(bareEnding{at: s.T, producer: p.ID, heard: r.clock})
		}
	}
}

// A jobScrape is the time of a sample, and its series' job.
type jobScrape struct {
	at  int64
	job string
}

func (in *Intake) scrapeOf(s *Sample) jobScrape {
	return jobScrape{s.T, in.Producer.name(s.Series).Get(model.JobLabel)}
}

// scrapesWithValues returns those that have values beside a batch's markers. They have not failed, as that marks every series.
func (in *Intake) scrapesWithValues() map[jobScrape]bool {
	marked, scrapes := map[int64]bool{}, map[jobScrape]bool{}
	for _, s := range in.Samples {
		if s.isMarker() {
			marked[s.T] = true
		}
	}
	for i, s := range in.Samples {
		if marked[s.T] && !s.isMarker() && !in.Producer.series[s.Series].has(isUp) {
			scrapes[in.scrapeOf(&in.Samples[i])] = true
		}
	}
	return scrapes
}

func (r *Roster) listEnding(e bareEnding) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i, had := slices.BinarySearchFunc(r.bareEndings, e, compareEndings); !had {
		r.bareEndings = slices.Insert(r.bareEndings, i, e)
	} else if e.until != 0 {
		r.bareEndings[i].until = e.until
	}
	for len(r.bareEndings) > maxElsewhere || len(r.bareEndings) > 0 && r.bareEndings[0].heard+unexplainedLife < r.clock {
		r.bareEndings = r.bareEndings[1:]
	}
}

// hearRecoveries takes a server's word on when the failures of other producers have ended, or that one of them has not after all.
// It returns the times of the markers that must be read again.
func (r *Roster) hearRecoveries(in *Intake) (reopened []int64) {
	p := in.Producer
	for _, word := range in.batch.Lost[:min(len(in.batch.Lost), maxFailures)] {
		if !in.speaksOfOthers() || word.From >= word.To {
			continue
		}
		r.listEnding(bareEnding{word.From, p.ID, r.clock, word.To})
		i := slices.IndexFunc(p.failures, func(f failure) bool { return f.up.IsEmpty() && f.from == word.From })
		if i < 0 || p.failures[i].open() == (word.To == batch.Forever) {
			continue
		}
		p.failures[i].to, p.failures[i].heard = word.To, r.clock
		in.reopened, in.filled = true, true
		if word.To == batch.Forever {
			reopened = append(reopened, word.From)
		}
	}
	return reopened
}

// hasOthersRecovered reports whether a failure that it was told of is over.
func (p *Producer) hasOthersRecovered() bool {
	return slices.ContainsFunc(p.failures, func(f failure) bool { return f.up.IsEmpty() && !f.open() })
}

// relistElsewhere makes both lists anew from a producer in a checkpoint.
func (r *Roster) relistElsewhere(p *Producer) {
	for _, f := range p.failures {
		switch recent := f.heard+unexplainedLife >= r.clock; {
		case f.confined:
		case !f.up.IsEmpty() && (recent || f.open()):
			r.began = append(r.began, f.listed())
		case f.up.IsEmpty() && recent:
			r.listEnding(bareEnding{f.from, p.ID, f.heard, f.to})
		}
	}
	var t *targetIndex
	for i := range p.series {
		s := &p.series[i]
		if s.status != ended || !s.has(stale) || s.has(isUp) || s.imported() || p.collectorOf(s) != nil || s.heardAt()+unexplainedLife < r.clock {
			continue
		} else if t == nil {
			t = r.indexTargets(p)
		}
		if t.foreign[s.last] == nil && t.of(int32(i)) == nil {
			r.listEnding(bareEnding{at: s.last, producer: p.ID, heard: s.heardAt()})
		}
	}
}

// showBegan adds to the published failures. The caller holds the lock.
func (r *Roster) showBegan(failures []listedFailure) {
	for _, f := range failures {
		if i, had := slices.BinarySearchFunc(r.shownBegan, f, compareListed); had {
			r.shownBegan[i] = f
		} else {
			r.shownBegan = slices.Insert(r.shownBegan, i, f)
		}
		if len(r.shownBegan) > maxElsewhere { // Of those that began together, one stays and is never over, as the rest are not known to be.
			r.shownBegan = r.shownBegan[1:]
			r.shownBegan[0].to, r.shownBegan[0].up = batch.Forever, 0
		}
	}
}

// failedUntil returns when the last of the published failures that began at a time has ended, or 0 if there are none. The caller holds the lock.
func (r *Roster) failedUntil(began int64) (until int64) {
	i, _ := slices.BinarySearchFunc(r.shownBegan, listedFailure{from: began}, compareListed)
	for ; i < len(r.shownBegan) && r.shownBegan[i].from == began && until != batch.Forever; i++ {
		until = max(until, r.shownBegan[i].to)
	}
	return until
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
				until[i] = max(until[i], other.failedUntil(e.at))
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
	}
}

func readListed(d *codec.Decoder, clock int64) (failures []listedFailure) {
	for range d.Count() {
		failures = append(failures, listedFailure{clock - d.Varint64(), d.Varint64(), d.Uvarint64()})
	}
	return failures
}
