package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"vouch/tools/worlds/world"
)

// A change is a value that a series has gained in an answer that was clean, or [world.Marker] if the answer has lost the series.
type change struct {
	series world.Series
	value  int
	before int // the value that a lost series had
}

// cleanAnswersStay checks that no choice between senders changes an answer that was clean.
// One sender can do that by itself, as when it lowers its interval. Only the very change that it makes when it is alone is excused.
func (o *oracle) cleanAnswersStay() {
	changes := o.changesIn(o.Record)
	for sender := 0; sender < len(o.Senders) && len(changes) > 0; sender++ {
		for own := range o.changesIn(o.alone(sender)) {
			delete(changes, own)
		}
	}
	if len(changes) > 0 {
		o.fail(Changed, "%s", slices.Min(slices.Collect(maps.Values(changes))))
	}
}

// changesIn describes each change by the first answer that it has befallen.
func (o *oracle) changesIn(r *world.Record) map[change]string {
	changes := map[change]string{}
	note := func(c change, format string, args ...any) {
		changes[c] = cmp.Or(changes[c], fmt.Sprintf(format, args...))
	}
	for _, a := range r.Live {
		if a.Caveat != "" || o.isRewrittenAfter(a.Now) {
			continue
		}
		for _, s := range slices.Concat(a.Samples, a.Finally) {
			first, last := valueIn(a.Samples, s.Series), valueIn(a.Finally, s.Series)
			if first != last && !o.isDeleted(s.Series, a.At-o.longest*3/2, o.End()) {
				c := change{series: s.Series, value: last}
				if last == world.Marker {
					c.before = first
				}
				note(c, "asked at %d: %s at %d was %v, and in the end is %v", a.Now, a.Metric, a.At, a.Samples, a.Finally)
			}
		}
	}
	for _, read := range r.Reads {
		if read.Caveat != "" || o.isRewrittenAfter(read.Now) {
			continue
		}
		for _, s := range r.Published {
			if s.Series.Exposed() && s.T <= read.Watermark && !slices.Contains(read.Samples, s) && !o.isDeleted(s.Series, s.T, o.End()) {
				note(change{series: s.Series, value: s.V}, "at %d the watermark was %d, and %v came later", read.Now, read.Watermark, s)
			}
		}
	}
	return changes
}

func valueIn(samples []world.Sample, series world.Series) int {
	if i := slices.IndexFunc(samples, func(s world.Sample) bool { return s.Series == series }); i >= 0 {
		return samples[i].V
	}
	return world.Marker
}

// isRewrittenAfter reports whether an import is still to come, or a restore that undoes what is known by now.
func (o *oracle) isRewrittenAfter(now int) bool {
	imported := slices.ContainsFunc(o.Deliveries, func(d world.Delivery) bool { return d.Now > now && o.Senders[d.Sender].Kind == world.Import })
	return imported || o.Backup < now && now < o.Restore
}
