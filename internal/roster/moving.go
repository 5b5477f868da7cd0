package roster

import (
	"cmp"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/moved"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// When a day moves to a bucket, the producers that had retired by its end go with it, or pods would fill the memory for as long as the
// retention. All others keep their absences here, where a backlog can still fill them. See journal/decisions/storage/bucket.md.

// Moving returns the moved days, and the move under way. Any goroutine may call it, and it may be a moment ahead of the last position.
func (r *Roster) Moving() moved.State {
	if state := r.moving.Load(); state != nil {
		return *state
	}
	return moved.State{}
}

// SetMove replaces the move under way, which may be nil.
func (r *Roster) SetMove(m *moved.Move) { r.moving.Store(&moved.State{Days: r.days, Move: m}) }

// setDays also replaces the move, since nobody may see an object that has left that and is not among the days.
func (r *Roster) setDays(days *moved.Days, m *moved.Move) {
	r.days = days
	r.SetMove(m)
	r.view.NoteMoved(days)
}

// ListDay comes before the day's samples leave the disk. It ends the move of that day, if there is one.
func (r *Roster) ListDay(d moved.Day, where string) {
	days := r.days.With(d)
	days.Where = where
	m := r.Moving().Move
	r.mu.Lock()
	defer r.mu.Unlock()
	if m != nil && m.Date == d.Date {
		m = nil
	}
	r.setDays(days, m)
	r.lendsFrom.Store(r.position)
}

// ClearDay notes that no erasure up to a position concerns a day's object.
func (r *Roster) ClearDay(d moved.Day, through uint64) {
	d.Clean = max(d.Clean, through)
	r.setDays(r.days.With(d), r.Moving().Move)
}

// EraseMoved hides some series' samples in the moved days. It is DeleteMatching too, since nobody knows here which series those have.
func (r *Roster) EraseMoved(matchers []*labels.Matcher, span batch.Span) {
	if len(r.days.During(span)) > 0 {
		r.DeleteMatching(matchers, span)
		r.setDays(r.days.Erasing(r.position, matchers, span), r.Moving().Move)
	}
}

// ExpireMoved drops the days that are over at a time. Their deletion must have been noted.
func (r *Roster) ExpireMoved(floor int64) {
	if rest := r.days.From(floor); rest != r.days {
		r.setDays(rest, r.Moving().Move)
	}
}

// Departures returns the producers that have had neither samples nor absences since a time, and of which nothing more is expected.
func (r *Roster) Departures(before int64) (all []byte) {
	for _, p := range r.producers {
		all = r.appendDeparture(all, p, before)
	}
	return all
}

func (r *Roster) appendDeparture(dst []byte, p *Producer, before int64) []byte {
	isSettled := p.state == Retired && p.heard < r.clock-2*cutLife.Milliseconds() && !p.touched
	isPlain := p != r.standIn && p.postponed == nil && len(p.refused) == 0
	if p.departedAt != 0 || !isSettled || !isPlain {
		return dst
	}
	for i := range p.columns.size {
		if life := p.lifeOf(i); !life.ended || life.last >= before {
			return dst
		}
	}
	return r.view.AppendDeparture(dst, &p.trail, before)
}

// Depart lets go of those among some departures that are still just as that has them. Any other stays, and may leave with a later day.
func (r *Roster) Depart(departures []byte, before int64) error {
	defer r.listVacancies()
	var now []byte
	return rosterview.EachDeparture(departures, func(d rosterview.Departure) error {
		if p := r.byID[d.ID]; p != nil {
			now = r.appendDeparture(now[:0], p, before)
			if string(now) == string(d.Encoded) {
				r.depart(p)
			}
		}
		return nil
	})
}

// depart leaves what an empty producer has, until no cut needs that and a new one takes its place.
func (r *Roster) depart(p *Producer) {
	var all absence.Set
	for i := range p.columns.size {
		all.Add(int32(i))
	}
	if all != nil {
		r.dropColumns(p, all)
	}
	r.record(p)
	r.setAbsences(p, nil)
	for s := range p.lanes {
		s.SetAbsences(nil)
	}
	p.unshownGaps, p.departedAt = nil, r.clock
	r.account(p)
	r.conclude(p)
}

// A vacancy is the place of a producer that has departed at some time, unless that has come back or another has taken it.
type vacancy struct {
	since int64
	index int
}

// listVacancies puts them in an order that follows from the producers alone, so a replica that has restarted fills the same ones.
func (r *Roster) listVacancies() {
	r.vacancies = nil
	for _, p := range r.producers {
		if p.departedAt != 0 {
			r.vacancies = append(r.vacancies, vacancy{p.departedAt, p.Index})
		}
	}
	slices.SortStableFunc(r.vacancies, func(a, b vacancy) int { return cmp.Compare(a.since, b.since) })
}

// firstVacant returns the place of a producer that departed so long ago that no cut has its absences.
func (r *Roster) firstVacant() (index int, found bool) {
	isTaken := func(v vacancy) bool { return r.producers[v.index].departedAt != v.since }
	for len(r.vacancies) > 0 && isTaken(r.vacancies[0]) {
		r.vacancies = r.vacancies[1:]
	}
	for _, v := range r.vacancies {
		if v.since >= r.clock-2*cutLife.Milliseconds() {
			break
		} else if !isTaken(v) && r.producers[v.index].isEmpty() {
			return v.index, true
		}
	}
	return 0, false
}

func (p *Producer) isEmpty() bool {
	return p.state == Retired && p.columns.size+len(p.absences)+len(p.verdict) == 0
}

func (r *Roster) encodeMoving(e *encoding.Encbuf) {
	e.PutUvarintBytes(moved.Encode(r.days))
	e.PutUvarintBytes(moved.Encode(r.Moving().Move))
}

func (r *Roster) decodeMoving(d *codec.Decoder) {
	days, undecoded := moved.Decode[moved.Days](d.Bytes())
	m, err := moved.Decode[moved.Move](d.Bytes())
	if d.Require(undecoded == nil && err == nil) {
		r.setDays(days, m)
	}
}

// MovedIn returns the days that a checkpoint lists, without reading its producers. One that cannot be read lists none.
func MovedIn(label string, checkpoint []byte) *moved.Days {
	r, d := New(label), rosterview.LabelDecoder{Decoder: codec.NewDecoder(checkpoint)}
	if _, _, err := r.decodeStart(label, &d); err != nil || d.Err() != nil {
		return nil
	}
	return r.days
}
