package lane

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
)

// This is a lane's part in package via: it shows the turns of its targets that may have other producers' series, and
// the times of its own series that have no up. None of that bears on what the lane decides.

const (
	// maxBare bounds the markers for which a lane listens at once. The oldest wait until others have been answered.
	maxBare = 64
	// bindEvery is how often a steady lane without an up offers its timestamps again.
	bindEvery = 10 * 60_000
)

// shown is what a lane has for package via. It is in no checkpoint.
type shown struct {
	turns   []batch.Turn
	bare    []via.Pair // its markers that no up of its own speaks for, in order
	offered via.Pair
	teams   []uint32 // of the series of both, where a confined sender has pushed them
	listens bool     // either has changed
}

// speaksOfOthers reports whether a batch may be a part of a scrape that had other producers' series too. Nothing that a
// host's token sends is, or it could have others named. What a team's token sends is, but only for that team; see feedOf.
func (in *Intake) speaksOfOthers() bool {
	return in.batch.Kind == batch.Push && !in.batch.Imported && (!in.batch.Confined || in.TeamOf != nil)
}

func (l *Lane) isRelayed() bool {
	return (!l.confined || l.TeamOf != nil && l.collector() == nil) && l.Sender.Kind != evidence.Import
}

// teamOf returns a hash of a series' team, or 0 if it has none.
func (l *Lane) teamOf(i int32) uint32 {
	if l.TeamOf != nil {
		if team := l.TeamOf(l.Labels.At(int(i))); team != "" {
			return via.Team(team)
		}
	}
	return 0
}

// listenFor takes a series for which the lane has something new to show.
func (l *Lane) listenFor(i int32) {
	l.listens = true
	if !l.confined {
		return
	}
	if team := l.teamOf(i); team != 0 && !slices.Contains(l.teams, team) {
		l.teams = append(slices.Clip(l.teams), team)
	}
}

// feedOf is the same for a target under any labels, and differs for two that are scraped side by side. It is 0 if no other lane may hear of it.
func (l *Lane) feedOf(up int32) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(uint64(l.Sender.ID) + l.scrapes.Distinction(up))
	_, _ = d.WriteString(l.Producer)
	_, _ = d.Write(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(len(l.Producer))))
	_, _ = d.WriteString(l.job(up))
	if !l.confined {
		return l.address().Target(d.Sum64())
	} else if team := l.teamOf(up); team != 0 {
		return via.TeamsTarget(team, d.Sum64())
	}
	return 0
}

// showTurn shows every turn of a target that has other producers' series. Of any other it shows those around a failure.
func (in *Intake) showTurn(up *Sample, changes bool) {
	isNamesake := func(other int32) bool { return in.job(other) == in.job(up.Series) }
	in.scrapes.InheritDistinction(up.Series, up.T, func(other int32) bool {
		member, shapes := in.memberOf(other), in.Labels.Shapes()
		return isNamesake(other) && (member != 0 && member == in.memberOf(up.Series) || scrapes.Agree(shapes[other], shapes[up.Series]))
	})
	isShown := in.scrapes.HasSeriesElsewhere() || changes && in.scrapes.HasFailed(up.Series)
	if isShown && !up.IsMarker() && in.scrapes.SetApart(up.Series, up.T, isNamesake) && in.scrapes.HasSeriesElsewhere() {
		in.showTurns(up.Series, batch.Never)
	}
	switch {
	case in.scrapes.HasSeriesElsewhere():
		in.turns = append(in.turns, batch.Turn{Target: in.feedOf(up.Series), At: up.T, Outcome: up.outcome(), Binds: true})
	case changes && in.scrapes.HasFailed(up.Series):
		in.changedUps = append(in.changedUps, *up)
	}
}

// showFailures comes once a batch's samples have extended their series, since a backlog brings a failure together with the scrape before it.
func (in *Intake) showFailures() {
	for _, up := range in.changedUps {
		j := in.judge()
		if !in.isRemoteWrite() || !j.HadOnlyOwnSeries(up.Series, up.T) { // Or else the failure explains no other producer's stale markers.
			in.showTurns(up.Series, up.T)
			in.showFormerTurns(up.Series)
		}
	}
}

// showFormerTurns shows those that a target had under other labels. Only they lead to the series that it had then.
func (l *Lane) showFormerTurns(up int32) {
	const mostTargets = 64 // More are a prober's.
	if len(l.upList) > mostTargets {
		return
	}
	for former := range l.ups.All {
		stopped := !l.at(former).goesOn() || l.scrapes.PartingOf(former, batch.Forever-1).Removed != 0
		if former != up && stopped && l.job(former) == l.job(up) && l.memberOf(former) == l.memberOf(up) {
			l.showTurns(former, l.at(former).last)
		}
	}
}

// showShortOpening is for a first scrape that has not met its count in time. Other producers may have the rest.
func (v *review) showShortOpening(at int64) {
	statesCount := v.reports > len(v.upList)
	if !v.isRelayed() || !statesCount && !scrapes.IsDistinct(at) {
		return
	}
	for _, up := range v.scrapes.UpsAt(at) {
		if v.judged.IsShort(up, at) {
			v.turns = append(v.turns, batch.Turn{Target: v.feedOf(up), At: at, Outcome: scrapes.OK, Binds: true})
		}
	}
}

func (l *Lane) showTurns(up int32, since int64) {
	target := l.feedOf(up)
	l.scrapes.Turns(up, since, func(t batch.Turn) {
		t.Target = target
		l.turns = append(l.turns, t)
	})
	l.turns = slices.Compact(l.turns)
}

// showSequels shows another lane's failures as further turns of the targets that this one has let go. Only this one's
// timestamps lead to their series.
func (l *Lane) showSequels(next *Lane, byJob map[string][]scrapes.Outage) {
	if next == l || !l.isRelayed() || !next.isRelayed() || next.confined {
		return
	}
	for up := range l.ups.All {
		s := l.at(up)
		o, found := next.outageOf(up, byJob[l.job(up)])
		if !found || !s.has(stale) {
			continue
		}
		if o.Until <= s.last+1 { // If word of its end came late, the failure has been shown as outlasting this lane.
			l.turns = append(l.turns, batch.Turn{Target: l.feedOf(up), At: s.last + 2, Outcome: scrapes.Removed})
			continue
		}
		l.showTurns(up, batch.Never)
		l.turns = append(l.turns, batch.Turn{Target: l.feedOf(up), At: max(o.From, s.last+1), Outcome: scrapes.Failed})
		if o.Until != batch.Forever {
			l.turns = append(l.turns, batch.Turn{Target: l.feedOf(up), At: o.Until, Outcome: o.Then})
		}
	}
}

// giveUpTarget is for any series. If it is an up, those that rest on it need wait for it no longer.
func (l *Lane) giveUpTarget(i int32, at int64) {
	l.scrapes.GiveUpTarget(i, at)
	if l.IsUp(i) && !l.at(i).has(stale) && l.isRelayed() && (l.scrapes.HasFailed(i) || l.scrapes.HasSeriesElsewhere()) {
		l.turns = append(l.turns, batch.Turn{Target: l.feedOf(i), At: max(at, l.at(i).last+1), Outcome: scrapes.Removed})
	}
}

func (l *Lane) address() via.Address {
	return via.Address{Producer: l.Producer, Collector: l.collector() != nil, Exporter: l.Sender.Kind == evidence.Export, Sender: l.Sender.ID}
}

// showAllTurns is for a lane from a checkpoint.
func (l *Lane) showAllTurns() {
	j := l.judge()
	for up := range l.ups.All {
		explainsOthers := l.scrapes.HasFailed(up) && !(l.at(up).remoteWritten() && j.FailedWithOnlyOwnSeries(up))
		if l.isRelayed() && (explainsOthers || l.scrapes.HasSeriesElsewhere()) {
			l.showTurns(up, batch.Never)
		}
	}
}

// TakeTurns returns those that are to be shown, since the last call.
func (l *Lane) TakeTurns() []batch.Turn {
	turns := slices.DeleteFunc(l.turns, func(t batch.Turn) bool { return t.Target == 0 })
	l.turns = nil
	return turns
}

func (l *Lane) noteBare(series int32, b scrapes.Break) {
	marker := via.Pair{Follows: b.Follows, At: b.At}
	i, known := slices.BinarySearchFunc(l.bare, marker, func(a, b via.Pair) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Follows, b.Follows))
	})
	if !known && l.isRelayed() && (i > 0 || len(l.bare) < maxBare) && !l.isAnswered(marker) {
		l.bare = slices.Insert(l.bare, i, marker)
		l.bare = l.bare[max(0, len(l.bare)-maxBare):]
		l.listenFor(series)
	}
}

func (l *Lane) isAnswered(marker via.Pair) bool { return l.scrapes.SucceededElsewhere(marker.At) }

// offerTimes lets a lane be bound by a series that has no up, when that is new or has moved to other times. It comes before the samples extend their series.
func (in *Intake) offerTimes() {
	if !in.speaksOfOthers() || len(in.Samples) == 0 {
		return
	}
	samples := in.Samples
	if n := len(samples); n > 1 && samples[n-1].IsMarker() && samples[n-2].Series == samples[n-1].Series {
		samples = samples[:n-1]
	}
	sample := &samples[len(samples)-1]
	s := in.at(sample.Series)
	steady := s.has(regular) && sample.T/bindEvery == s.last/bindEvery
	if steady || s.has(isUp) || sample.Doubtful || sample.IsMarker() || len(in.upsOf(sample.Series)) > 0 {
		return
	}
	in.offered = via.Pair{Follows: s.last, At: sample.T}
	if n := len(samples); n > 1 && samples[n-2].Series == sample.Series {
		in.offered.Follows = samples[n-2].T
	}
	in.listenFor(sample.Series)
}

// awaitBinding is for a stale marker that no up speaks for. It reports whether the lane is so new that it may yet be bound,
// since a target shows its first scrape only once that has had time to come whole.
func (v *review) awaitBinding(s *series) bool {
	if !s.has(stale) || v.collector() != nil || !v.isRelayed() || v.scrapes.IsBound() {
		return false
	}
	const shortestInterval = 100
	if s.first < s.last && s.last-s.first < shortestInterval { // No scraper is so quick, so a job has ended its own report.
		return false
	}
	cameWithItsValue := s.added == uint32(v.Position) && s.first < s.last
	if v.state != Live && !cameWithItsValue {
		return false
	}
	_, due := v.expect(s)
	due = min(due, v.oldest+s.delay.millis()+v.overdue/2)
	if v.now > due+v.overdue {
		return false
	}
	v.next = min(v.next, due)
	return true
}

// TakeListener returns nil unless there is something new to show.
func (l *Lane) TakeListener() *via.Listener {
	if !l.listens {
		return nil
	}
	l.listens = false
	return &via.Listener{Address: l.address(), Values: l.offered, Markers: slices.Clone(l.bare), Heard: l.scrapes.Heard(),
		Teams: l.teams, Confined: l.confined}
}
