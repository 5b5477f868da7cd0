package check

import (
	"maps"
	"slices"
	"strings"

	"vouch/tools/worlds/world"
)

// acknowledged returns the values that the cluster must have from a sender at the end, up to the horizon.
func (o *oracle) acknowledged(sender int) map[world.Sample]bool {
	values := map[world.Sample]bool{}
	horizon, end := o.Horizon(), o.End()
	for s := range o.heard[sender] {
		if s.V != world.Marker && s.Series.Metric != world.Count && s.T <= horizon && o.saved(sender, s, end) {
			values[s] = true
		}
	}
	return values
}

// lanes checks that senders and values of __sender__ pair off, whatever those values are.
func (o *oracle) lanes() {
	unmatched := slices.Sorted(maps.Keys(o.Lanes))
	for sender := range o.Senders {
		want := o.acknowledged(sender)
		i := slices.IndexFunc(unmatched, func(name string) bool {
			lane := o.Lanes[name]
			return len(lane) == len(want) && !slices.ContainsFunc(lane, func(s world.Sample) bool { return !want[s] })
		})
		if i >= 0 {
			unmatched = slices.Delete(unmatched, i, i+1)
		} else if len(want) > 0 {
			o.fail(NotKept, "none of the lanes %q has just the %d samples of %s", unmatched, len(want), world.Name(sender))
		}
	}
	if len(unmatched) > 0 {
		o.fail(NotKept, "the lanes %q are nobody's", unmatched)
	}
}

// published checks the samples that a plain selector has at the end.
func (o *oracle) published() {
	end := o.End()
	previous := map[world.Series]world.Sample{}
	falls := map[world.Series]int{}
	for _, s := range o.Published {
		if !o.someSender(func(sender int) bool { return o.saved(sender, s, end) }) {
			o.fail(Invented, "%v", s)
		}
		before, ok := previous[s.Series]
		previous[s.Series] = s
		if !ok {
			continue
		}
		oneSender := o.someSender(func(sender int) bool { return o.saved(sender, s, end) && o.saved(sender, before, end) })
		if !oneSender && 2*o.stepBetween(before, s) < o.shortest {
			o.fail(Twice, "%v and %v", before, s)
		}
		if o.Counter == 1 && s.Series.Exposed() && s.V < before.V {
			falls[s.Series]++
		}
		if falls[s.Series] > min(o.Reset, 1)+min(o.Again, 1) {
			o.fail(FalseReset, "%v and then %v", before, s)
		}
	}
	if len(o.Senders) == 1 {
		for s := range o.acknowledged(0) {
			if !slices.Contains(o.Published, s) {
				o.fail(Hidden, "%v", s)
			}
		}
	}
}

// neighbours checks that one target's troubles neither double nor hide the scrapes of a healthy one on the same host.
func (o *oracle) neighbours() {
	if o.Beside == 0 {
		return
	}
	staysUp := o.Both == 0 || o.someSender(func(sender int) bool { return !strings.ContainsRune(o.Senders[sender].Script, rune(world.Down)) })
	before := world.Sample{}
	for i, s := range append(o.Neighbours, world.Sample{T: o.Horizon()}) {
		if gap := s.T - before.T; i < len(o.Neighbours) && 2*gap < world.NeighbourInterval {
			o.fail(Twice, "the neighbour has %v and %v", before, s)
		} else if staysUp && 2*gap > 3*world.NeighbourInterval {
			o.fail(Unfilled, "the neighbour has nothing between %d and %d", before.T, s.T)
		}
		before = s
	}
}

// windows checks what count_over_time would say, where the target is scraped all the time under one set of labels.
// It may be off by one from that of the fastest or the slowest sender.
func (o *oracle) windows() {
	unchanged := o.everySender(func(sender int) bool {
		return o.everyAct(sender, world.OK, world.Fails, world.Down, world.Removed, world.Unsent, world.PageUnsent, world.UpUnsent)
	})
	held := o.someSender(func(sender int) bool {
		return o.Senders[sender].Kind != world.Import && o.everyAct(sender, world.OK, world.Fails, world.Down, world.Unsent, world.PageUnsent, world.UpUnsent)
	})
	for _, w := range o.Windows {
		if !w.Clean || !unchanged {
			continue
		}
		n := 0
		for _, s := range o.Published {
			if s.Series == (world.Series{Metric: o.Metric()}) && w.From < s.T && s.T <= w.To {
				n++
			}
		}
		length := w.To - w.From
		tooFew := held && w.To < o.Begin()+lapse && n < length/o.longest-1 && !o.isDeleted(world.Series{Metric: o.Metric()}, w.From, o.End())
		if tooFew || n > (length+o.shortest-1)/o.shortest+1 {
			o.fail(Miscounted, "%d samples after %d and up to %d", n, w.From, w.To)
		}
	}
}

// reads checks that answers stay as they were given.
func (o *oracle) reads() {
	for _, r := range o.Reads {
		for _, again := range r.AtCut {
			if again.Watermark != r.Watermark || again.Caveat != r.Caveat || !slices.Equal(again.Samples, r.Samples) {
				o.fail(CutChanged, "the cut of %d had %v up to %d (%s), and later %v up to %d (%s)",
					r.Now, r.Samples, r.Watermark, r.Caveat, again.Samples, again.Watermark, again.Caveat)
			}
		}
		if r.Caveat != "" || !o.punctualFailover() {
			continue
		}
		for _, s := range o.Published {
			if s.Series.Exposed() && s.T <= r.Watermark && !slices.Contains(r.Samples, s) {
				o.fail(Revised, "at %d the watermark was %d, and %v came later", r.Now, r.Watermark, s)
			}
		}
	}
	for _, s := range o.Summaries {
		if s.Summarized != s.Exact {
			o.fail(Unsummarized, "at %d, summaries have %q and raw samples %q", s.Now, s.Summarized, s.Exact)
		}
	}
}

// punctualFailover reports whether one sender has every scrape, and the others are never late and at most stop for good.
func (o *oracle) punctualFailover() bool {
	punctual := o.everySender(func(sender int) bool {
		s := o.Senders[sender]
		stopped := slices.IndexFunc(o.turns[sender], func(t world.Turn) bool { return t.Act != world.OK })
		returns := stopped >= 0 && slices.ContainsFunc(o.turns[sender][stopped:], func(t world.Turn) bool { return t.Act.Succeeds() })
		return s.Kind != world.Import && s.Lag == 0 && s.Stall == 0 && s.Skew >= 0 && s.Then == 0 && !returns
	})
	return o.Restore == 0 && o.Spread <= o.shortest/2 && punctual && o.someSender(func(sender int) bool { return o.everyAct(sender, world.OK) })
}

// indistinct reports whether several senders push without a replica label. Each of their scrapes is then shown.
func (o *oracle) indistinct() bool {
	pushers := slices.DeleteFunc(slices.Clone(o.Senders), func(s world.Sender) bool { return s.Kind != world.Pusher })
	return len(pushers) > 1
}

// cleanFalls checks what is promised even of those: no clean window has a reset that never happened.
func (o *oracle) cleanFalls() {
	for _, w := range o.Windows {
		var before world.Sample
		for _, s := range o.Published {
			if s.Series != (world.Series{Metric: o.Metric()}) || s.T <= w.From || s.T > w.To {
				continue
			}
			if w.Clean && o.Counter == 1 && o.Reset == 0 && s.V < before.V {
				o.fail(FalseReset, "%v and then %v, in a clean window up to %d", before, s, w.To)
			}
			before = s
		}
	}
}
