package roster

import (
	"slices"

	"vouch/internal/wire/batch"
)

// A collector that has lost its folder is a new stream, and knows a target's series only once it has reached that target. Until
// then they stay with the old stream, whose last word on their failure stands. If their up is another producer's, nothing
// here shows how the target is doing. All that the new collector can say is that it has such a target: batch.UnknownTarget.

// hasUnknownTarget reports whether a collector says so that is a series' own, or may have taken the place of that.
func (v *review) hasUnknownTarget(s *series) bool {
	c := v.collectorOf(s)
	if !v.silent(v.Producer, c) {
		return c.fails(batch.UnknownTarget)
	}
	return slices.ContainsFunc(v.streams, func(o stream) bool { return !v.silent(v.Producer, &o) && o.fails(batch.UnknownTarget) })
}

// succeeds reports whether a collector is there, and came only after a series' own had gone.
func (v *review) succeeds(c *stream, s *series) bool {
	return c != nil && !c.exports && !v.silent(v.Producer, c) && c.beside&streamBit(s.stream) == 0 && c != v.collectorOf(s)
}

// mayBeUnreached reports whether an overdue series may be of a target that no collector has got through to since.
// That its producer carries on then says nothing about it.
func (v *review) mayBeUnreached(i int32) bool {
	s := &v.series[i]
	c := v.collectorOf(s)
	if c == nil {
		return false
	} else if v.hasUnknownTarget(s) {
		return true
	} else if !v.silent(v.Producer, c) || v.now > c.heard+v.times.Retire.Milliseconds() {
		return false
	}
	return !slices.ContainsFunc(v.streams, func(o stream) bool { return v.succeeds(&o, s) }) && v.indexed().of(i) == nil
}

// outlivesCollector reports whether a series is failing only by the word of a collector that is gone,
// while another has reached its target, or for so long that a producer would have been retired.
func (v *review) outlivesCollector(i int32) bool {
	s := &v.series[i]
	c := v.collectorOf(s)
	if c == nil || c.failures() == 0 || !v.silent(v.Producer, c) {
		return false
	}
	t := v.indexed()
	if t.stillFails(i) || t.of(i) == nil && len(t.openSince) > 0 {
		return false
	}
	for _, n := range t.of(i) { // Labels can point to the wrong target, but not to one that this collector has told of.
		up := &v.series[n]
		told := slices.ContainsFunc(t.failuresOf[n], func(f failure) bool { return c.fails(f.from) })
		if n != i && up.stream != s.stream && (told || up.status < failing && v.succeeds(v.collectorOf(up), s) && !v.hasUnknownTarget(s)) {
			return true
		}
	}
	if v.hasUnknownTarget(s) {
		return false
	}
	began := s.missing(Failing, batch.Forever).From
	return v.now > c.heard+v.times.Retire.Milliseconds() || slices.ContainsFunc(v.comebacks(), func(b comeback) bool {
		if s.has(stale) {
			return b.from == began && b.by != c
		}
		// Without markers, the time is too rough to tell one failure from another.
		return c.failures() == 1 && v.succeeds(b.by, s) && max(b.from-began, began-b.from) <= s.interval()+s.delay.millis()
	})
}

// A comeback is that of some series which had been failing from a time on, by a collector that is still there.
type comeback struct {
	from int64
	by   *stream
}

func (v *review) comebacks() []comeback {
	if v.returns != nil {
		return v.returns
	}
	v.returns = []comeback{}
	for _, a := range v.absences {
		if a.Cause != Failing || a.Merged {
			continue
		}
		for i := range a.Series.All {
			s := &v.series[i]
			if c := v.collectorOf(s); c != nil && s.status < failing && !s.has(stale) && !v.silent(v.Producer, c) {
				v.returns = append(v.returns, comeback{a.From, c})
				break
			}
		}
	}
	return v.returns
}
