package roster

import (
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// This is what a selector on __sender__ needs of the roster. It is not in mirrors, since only a shard's replicas read its samples.

// publishers says who has published a producer's samples. It never changes.
type publishers struct {
	only     string
	schedule *publish.Schedule // instead, once it has had several senders
}

// showPublishers must come before a producer's new samples are in any cut.
func (p *Producer) showPublishers() {
	shown := p.publishers.Load()
	if schedule := p.schedule(); schedule != nil && (shown == nil || shown.schedule != schedule) { // The end of an older log replaces the schedule.
		p.publishers.Store(&publishers{schedule: schedule})
	} else if shown == nil && len(p.senders) > 0 {
		p.publishers.Store(&publishers{only: p.senders[0].Name})
	}
}

// schedule is nil if the producer has only ever had one sender.
func (p *Producer) schedule() *publish.Schedule {
	switch {
	case p.splice != nil:
		return p.splice.Schedule()
	case p.past != nil:
		return p.past.schedule
	}
	return nil
}

// Owners says who has published a series' samples. Any goroutine may call it.
func (r *Roster) Owners(series labels.Labels) publish.Owners {
	r.mu.RLock()
	p := r.byID[series.Get(r.label)]
	r.mu.RUnlock()
	if p == nil || p.publishers.Load() == nil {
		return publish.Only("unknown")
	}
	shown := p.publishers.Load()
	if shown.schedule == nil {
		return publish.Only(shown.only)
	}
	return shown.schedule.Of(series)
}

// A keptMark is the time of a producer's newest hidden sample, from a position on.
type keptMark struct {
	position uint64
	through  int64
}

// keptAt is Progress.Through for hidden samples.
func (l *lateLog) keptAt(position uint64) int64 {
	i := sort.Search(len(l.kept), func(i int) bool { return l.kept[i].position > position })
	if i == 0 {
		return batch.Never
	}
	return l.kept[i-1].through
}

// noteKept must come before hidden samples up to a time can be read.
func (r *Roster) noteKept(p *Producer, through int64) {
	if through <= p.late.keptAt(r.position) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(p.late.kept) > 1 && p.late.kept[1].position <= r.view.Oldest() {
		p.late.kept = p.late.kept[1:]
	}
	p.late.kept = append(p.late.kept, keptMark{r.position, through})
}

// Samples are stored under a name that follows from their sender's kind and number, such as replica-5f0c22d1. That is all that
// older collectors and checkpoints tell. Once a sender has given a better one, all its samples are read under that.

// expireSenderNames drops those of which no sample is left.
func (r *Roster) expireSenderNames() {
	for _, p := range r.producers {
		for s := range p.lanes {
			r.senderNames.Hear(s.Name, r.clock)
		}
	}
	if r.limits.Keep > 0 {
		r.senderNames.Expire(r.clock - r.limits.Keep.Milliseconds() - lane.MaxGap)
	}
}

// SenderName returns the name by which a sender is selected, given that under which its samples are stored. Any goroutine may call it.
func (r *Roster) SenderName(stored string) string { return r.senderNames.Given(stored) }

func (r *Roster) learnName(from *sender, b *batch.Batch) {
	if from != nil {
		r.senderNames.Learn(from.Name, from.Sender, b, r.clock)
	}
}
