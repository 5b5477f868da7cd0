package lane

import (
	"slices"

	"vouch/internal/storage/roster/evidence"
	"vouch/internal/wire/batch"
)

// Anybody can push a few samples into a series that another sender has, such as a backfill of a hole. That is no promise of
// more. So an anonymous sample that has no up, and whose time another sender accounts for, is a stray: it is stored and
// published, and makes good what that sender lacks, but nothing is expected to follow it. Strays that come live and keep a
// schedule are a sender's like any other from their fourth on.

// SetStraysAside takes them out of an anonymous batch's samples. It comes before Take. others are the producer's other lanes.
func (in *Intake) SetStraysAside(others []*Lane) {
	late := make([]Intake, len(others))
	rest := in.Samples[:0]
	for samples := range BySeries(in.Samples) {
		s := in.at(samples[0].Series)
		owner := -1
		if s.last == batch.Never || s.has(stray) {
			owner = in.ownerOfStrays(s, samples, others)
		}
		if owner >= 0 {
			late[owner].addLate(others[owner], samples)
			in.noteStrays(s, samples)
			continue
		} else if s.has(stray) {
			in.noteAway(s.column, s.first, s.last+1, 0)
			s.flags &^= stray
		}
		rest = append(rest, samples...)
	}
	in.Samples = rest
	for n := range late {
		if owner := &late[n]; owner.Samples != nil {
			owner.batch = in.batch
			owner.takeLate()
			owner.record()
		}
	}
}

// ownerOfStrays returns the place of the lane that accounts for the times of a series' samples, or -1 if they are no strays.
func (in *Intake) ownerOfStrays(s *series, samples []Sample, others []*Lane) int {
	newest := samples[len(samples)-1].T
	keepsSchedule := s.gaps[1] != 0 && in.steady(s) && Similar(samples[0].T-s.last, s.interval())
	live := newest >= in.Clock-in.Wait && Similar(in.Clock-s.heardAt(), newest-s.last)
	if s.has(isUp) || keepsSchedule && live {
		return -1
	}
	owner := slices.IndexFunc(others, func(l *Lane) bool {
		return l.Has(s.column) && l.Sender.Kind != evidence.Import && (l.at(s.column).last >= newest || l.at(s.column).status != ended)
	})
	if owner >= 0 && in.upsOf(s.column) != nil {
		return -1
	}
	return owner
}

// addLate picks the strays that are late samples to the lane that has their series.
func (in *Intake) addLate(l *Lane, strays []Sample) {
	in.Lane = l
	for _, s := range strays {
		if s.T < l.at(s.Series).last && !s.IsMarker() {
			in.Samples = append(in.Samples, Sample{Series: s.Series, Doubtful: true, Sample: s.Sample})
		}
	}
}

func (in *Intake) noteStrays(s *series, samples []Sample) {
	in.setStatus(s, ended)
	s.first = min(s.first, samples[0].T)
	for _, sample := range samples {
		if s.last != batch.Never && sample.T > s.last {
			s.learnGap(sample.T-s.last, true, false)
		}
		s.last = max(s.last, sample.T)
	}
	s.flags |= stray
	s.hear(in.Clock)
}

// IsStray reports whether all that the sender has sent of a series are strays.
func (l *Lane) IsStray(column int32) bool { return l.Has(column) && l.at(column).has(stray) }
