package roster

import (
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
)

// A late sample's acknowledgement waits for every replica, and a push goes to every shard. So the time for which one replica
// stands still for a checkpoint holds up the whole cluster. Only a draft is made meanwhile, in sections that need not wait for each other.

// A CheckpointDraft is a checkpoint without its labels. Those take most of the time to encode, and never change, so the log need not wait for them.
type CheckpointDraft struct {
	head, tail []byte
	sections   []draftSection
}

// A draftSection has some consecutive producers.
type draftSection struct {
	rest  []byte
	lists []placedList
}

// A placedList belongs at a place in the rest of a section.
type placedList struct {
	at int
	shape.List
}

// draftProducers calls run with a job for each section.
func (r *Roster) draftProducers(run func(jobs []func())) []draftSection {
	// These are a little more than most need. Growing to that would leave four times as much garbage.
	const perSeries, perProducer, perSection = 16, 1024, 256 << 10
	var sections []draftSection
	var jobs []func()
	for left := r.producers; len(left) > 0; {
		n, size := 0, 0
		for ; n < len(left) && size < perSection; n++ {
			size += perProducer + perSeries*left[n].columns.size
		}
		place, producers := len(jobs), left[:n]
		jobs = append(jobs, func() { sections[place] = draftSectionOf(producers, size) })
		left = left[n:]
	}
	sections = make([]draftSection, len(jobs))
	run(jobs)
	return sections
}

// draftSectionOf changes nothing that producers share.
func draftSectionOf(producers []*Producer, size int) draftSection {
	e := encoding.Encbuf{B: make([]byte, 0, size)}
	lists := make([]placedList, len(producers))
	for i, p := range producers {
		e.PutUvarintStr(p.ID)
		lists[i] = placedList{e.Len(), p.Labels.List}
		p.encode(&e)
	}
	return draftSection{e.Get(), lists}
}

// AppendTo appends the checkpoint. Any goroutine may call it.
func (d *CheckpointDraft) AppendTo(dst []byte) []byte {
	const bytesOfNumber = 3
	least := len(d.head) + len(d.tail)
	for _, section := range d.sections {
		least += len(section.rest)
		for _, list := range section.lists {
			least += bytesOfNumber * list.Len()
		}
	}
	e := rosterview.LabelEncoder{Encbuf: encoding.Encbuf{B: slices.Grow(dst, least)}}
	e.PutBytes(d.head)
	for _, section := range d.sections {
		done := 0
		for _, list := range section.lists {
			e.PutBytes(section.rest[done:list.at])
			e.PutNames(list.List)
			done = list.at
		}
		e.PutBytes(section.rest[done:])
	}
	return append(e.Get(), d.tail...)
}
