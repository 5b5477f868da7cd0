package scrapes

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/prefetch"
	"vouch/internal/wire/batch"
)

const (
	// A timeline may have maxRuns while the rest of a backlog may come, and keptRuns after that.
	maxRuns, keptRuns = 2048, 128
	// backlogLife is how long that is.
	backlogLife = 15 * 60_000
	// leastBreaks is how many breaks a lane keeps, besides two for each series. It has at most as many words.
	leastBreaks = 1024
	// breakLife is for how long a break that is over is kept. It is about how long a Prometheus keeps what it could not send.
	breakLife = 2 * 3600_000
)

// Crowded reports whether Trim must not wait, for a lane of so many series.
func (l *Lane) Crowded(columns int) bool {
	return l.overlong || max(l.kept, len(l.words)) > 2*(leastBreaks+2*columns)
}

// Trim drops the facts that are settled, old or too many. What their series are named for is passed to keep, for good.
// A Review must follow.
func (l *Lane) Trim(src Source, now int64, keep func(Column, Absence)) {
	blurred := batch.Never // up to when outcomes are about to be forgotten
	for _, t := range l.targets {
		if n := len(t.turns) - t.runsToKeep(now); n > 1 {
			blurred = max(blurred, t.turns[n-1].last)
		}
	}
	if !l.pauses.isEmpty() {
		l.trimPauses(src, now, blurred, keep)
	}
	l.trimElsewhere(now)
	l.overlong = false
	for i := range l.targets {
		t := &l.targets[i]
		t.turns.blur(t.runsToKeep(now), forgotten)
	}
	l.allChanged = l.allChanged || blurred != batch.Never
	if len(l.words) > 0 {
		l.trimWords(now, leastBreaks+2*src.Columns())
	}
}

func (t *target) runsToKeep(now int64) int {
	return min(max(keptRuns, len(t.turns)-t.turns.search(now-backlogLife)), maxRuns)
}

func (l *Lane) trimPauses(src Source, now, blurred int64, keep func(Column, Absence)) {
	j := l.Judge(src)
	crowdedOut := l.endOfOldest(l.kept - leastBreaks - 2*src.Columns())
	unknown := map[string]batch.Span{}
	defer l.forgetCounts(src, unknown)
	for _, c := range l.pauses.columns() {
		l.pauses.drop(c, func(p pause) bool {
			v := j.verdict(c, p)
			counted := l.hasCounts() && p.At < p.Next && p.Next != batch.Forever
			switch {
			case p.Next <= max(now-breakLife, blurred, crowdedOut):
			case counted && p.Next > now-lookback: // A count of that time may soon be needed.
				return false
			case j.isSettled(c, p):
			case p.At > max(now-breakLife, blurred) || v.Member || v.State != Ended || v.Recovered > now-backlogLife:
				return false
			case v.guessed && v.Recovered > now-breakLife: // Its own target may yet be heard again, and still fail.
				return false
			case len(v.Missing) == 0 && p.At > blurred: // An up may yet turn up.
				return false
			}
			for _, a := range v.Missing {
				keep(c, a)
			}
			if counted {
				job := src.Label(c, model.JobLabel)
				unknown[job] = batch.Span{From: min(cmp.Or(unknown[job].From, batch.Forever), p.At-1), To: max(unknown[job].To, p.Next-1)}
			}
			l.kept--
			l.changed = append(l.changed, c)
			return true
		})
	}
}

// isSettled reports whether no further fact can change a break's verdict: its own scrape has succeeded.
func (j *Judge) isSettled(c Column, p pause) bool {
	own := j.labelled(c)
	if own.n != 1 || j.lane.ToldOf(p.At) != 0 || j.lane.Attested && j.lane.sealed < p.At {
		return false
	}
	turns := j.lane.targets[own.places[0]].turns
	outcome, _ := turns.at(p.At)
	return turns.has(p.At) && outcome == OK
}

// endOfOldest returns the time by which so many breaks were over.
func (l *Lane) endOfOldest(n int) int64 {
	if n <= 0 {
		return batch.Never
	}
	ends := []int64{batch.Never}
	for _, c := range l.pauses.columns() {
		for _, p := range l.pauses.of(c) {
			if p.Next != batch.Forever {
				ends = append(ends, p.Next)
			}
		}
	}
	slices.Sort(ends)
	return ends[min(n, len(ends)-1)]
}

// trimWords keeps those that a break rests on, and the newest of those whose markers may be on their way.
func (l *Lane) trimWords(now int64, most int) {
	needed := map[int64]bool{}
	for _, c := range l.pauses.columns() {
		for _, p := range l.pauses.of(c) {
			needed[p.At] = true
		}
	}
	extra := len(l.words) - most
	l.words = slices.DeleteFunc(l.words, func(w word) bool {
		extra--
		current := l.Attested && w.until == batch.Forever
		return !needed[w.at] && (extra >= 0 || w.at < now-breakLife && !current)
	})
}

// Renumber follows the series to their new places, which are in the same order. Those that have -1 are
// forgotten, so Settle must have been called for them. A Review must follow.
func (l *Lane) Renumber(places []int32) {
	l.targets = slices.DeleteFunc(l.targets, func(t target) bool { return t.up != elsewhere && places[t.up] < 0 })
	own := l.own()
	for i := range own {
		own[i].up = places[own[i].up]
	}
	l.counts = slices.DeleteFunc(l.counts, func(n count) bool { return places[n.column] < 0 })
	for i := range l.counts {
		l.counts[i].column = places[l.counts[i].column]
	}
	pauses := l.pauses
	l.pauses = pauseTable{}
	l.kept = 0
	for _, c := range pauses.columns() {
		if places[c] >= 0 {
			l.adopt(places[c], slices.Clone(pauses.of(c)))
		}
	}
	l.members = members{}
	l.named = nil
	l.changed = nil
	l.allChanged = true
}

func (l *Lane) adopt(c Column, all []pause) {
	l.pauses.set(c, all)
	l.kept += len(all)
	l.newest = max(l.newest, all[len(all)-1].At)
}

// Settle comes before some series are forgotten. It drops their breaks, and those that rest on an up among them,
// and passes what they are named for to keep.
func (l *Lane) Settle(src Source, goes func(Column) bool, keep func(Column, Absence)) {
	j := l.Judge(src)
	anyUp := slices.ContainsFunc(l.own(), func(t target) bool { return goes(t.up) })
	for _, c := range l.pauses.columns() {
		if !anyUp && !goes(c) {
			continue
		}
		l.pauses.drop(c, func(p pause) bool {
			v := j.verdict(c, p)
			if !goes(c) && (v.State != Ended || len(v.Missing) == 0) {
				return false
			}
			for _, a := range v.Missing {
				if a.To != batch.Forever {
					keep(c, a)
				}
			}
			l.kept--
			l.changed = append(l.changed, c)
			return true
		})
	}
}

// Prefetch asks for the memory that a routine turn needs: what the lane points to or, with deeper, what that does.
func (l *Lane) Prefetch(deeper bool) {
	if !deeper {
		prefetch.Slice(l.targets)
		prefetch.Slice(l.counts)
		return
	}
	if len(l.targets) > 0 {
		prefetch.Tail(l.targets[0].turns, 0)
	}
	if len(l.counts) > 0 {
		prefetch.Tail(l.counts[0].stated, 0)
	}
}
