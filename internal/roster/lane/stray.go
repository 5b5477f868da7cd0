package lane

import (
	"slices"

	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// Anybody can push a few samples into a series that another sender has, such as a backfill of a hole. That is no promise of
// more. So an anonymous sample whose time another sender accounts for is a stray, unless it is from a scrape of its own. A
// copy of that sender's scrape, with its timestamps to the millisecond, is none. A stray is stored and
// published, and makes good what that sender lacks, but nothing is expected to follow it.
//
// A Prometheus on a collector's machine picks the collector's very times. So its first scrape passes for a copy, and its second does not.

// FindStrays comes before an anonymous batch's samples are stored.
func (in *Intake) FindStrays() {
	in.ownerOf = map[int32]*Lane{}
	for _, ups := range [...]bool{true, false} {
		for samples := range BySeries(in.Samples) {
			s := in.at(samples[0].Series)
			if s.has(isUp) != ups || !s.mayBeStray() {
				continue
			}
			if owner := in.ownerOfStrays(s, samples); owner != nil && !in.isSenderAfterAll(s, samples, owner) {
				in.ownerOf[s.column] = owner
				s.flags |= stray
			} else if s.has(stray) {
				if owner == nil { // Its strays have shown no schedule.
					s.gaps = [2]int32{}
					s.flags &^= regular
					in.wereStrays.Add(s.column)
				}
				in.noteAway(s.column, s.first, s.last-s.interval(), 0)
				in.setStatus(s, overdue)
				s.flags &^= stray
			}
		}
	}
}

// BeginsToScrape follows FindStrays. It reports whether the batch has the sender's first up that is no stray.
func (in *Intake) BeginsToScrape() bool {
	begins := false
	for _, up := range in.upList {
		switch s := in.at(up); {
		case s.has(stray):
		case s.last != batch.Never:
			return false
		default:
			begins = begins || len(in.between(up, batch.Never, batch.Forever)) > 0
		}
	}
	return begins
}

// mayBeStray is false of a series that its sender has been keeping up.
func (s *series) mayBeStray() bool {
	return s.last == batch.Never || s.status == ended || s.isSporadic()
}

func (s *series) isSporadic() bool {
	return !s.has(regular|isUp|stale) && !s.slow && s.interval() > FirstInterval*3/2
}

// setStraysAside takes them out of the batch's samples, and gives those that are late or copies to the lanes that have their series.
func (in *Intake) setStraysAside() {
	if len(in.ownerOf) == 0 {
		return
	}
	late := map[*Lane][]Sample{}
	rest := in.Samples[:0]
	for samples := range BySeries(in.Samples) {
		owner := in.ownerOf[samples[0].Series]
		if owner == nil {
			rest = append(rest, samples...)
			continue
		}
		for _, s := range samples {
			theirs := owner.at(s.Series)
			isCopy := owner.collector() != nil && theirs.isLaterTurn(s.T) && theirs.status < failing && !theirs.has(stale|stamped)
			if !s.IsMarker() && (s.T < theirs.last || isCopy) {
				late[owner] = append(late[owner], Sample{Series: s.Series, Doubtful: s.T < theirs.last, Sample: s.Sample})
			}
		}
		in.noteStrays(in.at(samples[0].Series), samples)
	}
	in.Samples = rest
	for _, owner := range in.Lanes {
		if late[owner] != nil {
			theirs := Intake{Lane: owner, Samples: late[owner], batch: &batch.Batch{Kind: batch.Resend, Partial: true}}
			theirs.takeLate()
			theirs.extendAll(true)
			theirs.extendAll(false)
			owner.record()
		}
	}
}

// ownerOfStrays returns the lane that accounts for the times of a series' samples, or nil if they are no strays.
func (in *Intake) ownerOfStrays(s *series, samples []Sample) (owner *Lane) {
	newest := samples[len(samples)-1].T
	copied := false
	for _, l := range in.Lanes {
		if l == in.Lane || !l.Has(s.column) || l.Sender.Kind == evidence.Import {
			continue
		}
		theirs := l.at(s.column)
		isCopy := l.collector() != nil && theirs.isOnSchedule(samples[0].T)
		if s.has(isUp) && samples[0].IsZero() && !l.FailedAt(samples[0].T) { // Somebody else cannot reach the target.
			isCopy = false
		}
		copied = copied || isCopy
		accounts := theirs.last >= newest || theirs.status != ended
		if accounts && (owner == nil || theirs.first <= newest && theirs.last > owner.at(s.column).last) {
			owner = l
		}
	}
	if owner == nil || !s.has(isUp) && in.mayHaveScraped(s.column, samples[0].T) {
		return nil
	} else if copied {
		return owner
	} else if s.has(isUp) {
		return nil
	} else if !samples[0].IsMarker() && in.mayShareFeed(s.column, in.Clock-newest) {
		return nil
	}
	return owner
}

// mayHaveScraped reports whether the sender has an up of its own with a series' job, or with a sample's time.
func (in *Intake) mayHaveScraped(column int32, t int64) bool {
	const mostTried = 64
	tried := 0
	for up := range in.ups.All {
		if in.IsStray(up) {
			continue
		}
		tried++
		ofJob := (in.at(up).status != ended || in.at(up).turnAt(t)) && in.job(up) == in.job(column)
		if tried > mostTried || in.at(up).last == t || ofJob || len(in.between(up, t-1, t+1)) > 0 {
			return true
		}
	}
	return false
}

// mayShareFeed reports whether a sample that came after a delay may be of a scrape whose up is another producer's, as a
// Pushgateway's is. That is so if it is fresh, and another sender scrapes the series like that. The up takes two scrapes to be relayed.
func (l *Lane) mayShareFeed(column int32, delay int64) bool {
	isFed := func(other *Lane) bool {
		scrapes := other.collector() != nil || other.scrapes.IsBound()
		return other != l && scrapes && other.Has(column) && !other.HasUp()
	}
	return delay <= l.Times.Overdue.Milliseconds() && slices.ContainsFunc(l.Lanes, isFed)
}

// isSenderAfterAll reports whether a series' strays keep a schedule, and arrive by it. Beside a sender that is on time it takes
// one more of them, and times of their own. For an up, two that arrive as they are dated are enough.
func (in *Intake) isSenderAfterAll(s *series, samples []Sample, owner *Lane) bool {
	newest := samples[len(samples)-1].T
	drift := (in.Clock - newest) - (s.heardAt() - s.last)
	live := newest >= in.Clock-in.Wait && max(drift, -drift) <= min(in.Times.Overdue.Milliseconds(), newest-s.last)/2
	theirs := owner.at(s.column)
	if s.has(isUp) && s.last != batch.Never && newest > s.last && live {
		return true
	} else if s.gaps[0] == 0 || !live || !Similar(samples[0].T-s.last, s.interval()) {
		return false
	}
	// Two gaps are often about alike by chance.
	punctual := newest >= in.Clock-in.Times.Overdue.Milliseconds() && s.keepsTime(samples[0].T-s.last)
	if !s.has(regular) && (!punctual || s.interval() > max(theirs.interval(), FirstInterval)*3/2) {
		return false
	}
	return owner.state != Live || theirs.status > delayed || s.has(regular) && !theirs.isOnSchedule(newest)
}

// isOnSchedule is true to the millisecond, which the times of another machine's scraper hardly ever are.
func (s *series) isOnSchedule(t int64) bool {
	interval := s.interval()
	isEarlierTurn := t < s.last-interval/2 // The schedule may have moved since the first.
	return t == s.last || t == s.first || interval > 0 && ((t-s.last)%interval == 0 || isEarlierTurn && (t-s.first)%interval == 0)
}

// isLaterTurn also goes by the newest sample, since the oldest may itself have been a stray.
func (s *series) isLaterTurn(t int64) bool {
	return t > s.last && s.isOnSchedule(t) && s.keepsTime(t-s.last)
}

// Scrapes reports whether the sender has an up that is no stray, in this producer or in one that feeds it.
func (l *Lane) Scrapes() bool {
	for up := range l.ups.All {
		if !l.IsStray(up) {
			return true
		}
	}
	return l.scrapes.IsBound()
}

func (in *Intake) noteStrays(s *series, samples []Sample) {
	in.setStatus(s, ended)
	s.first = min(s.first, samples[0].T)
	for _, sample := range samples {
		if s.last != batch.Never && sample.T > s.last {
			s.learnGap(sample.T-s.last, true, false)
		}
		in.strayNews = in.strayNews || sample.T > s.last
		s.last = max(s.last, sample.T)
	}
	s.flags |= stray
	s.hear(in.Clock)
}

// IsStray reports whether all that the sender has sent of a series are strays.
func (l *Lane) IsStray(column int32) bool { return l.Has(column) && l.at(column).has(stray) }

// promisesNothing is also true of the first two samples of a pusher without up, and of sporadic ones. They may be strays that
// happened to come before their series' sender.
func (l *Lane) promisesNothing(s *series) bool {
	unproven := s.sender == evidence.Anonymous && (s.gaps[1] == 0 || s.isSporadic())
	delay := s.heardAt() - s.last
	if s.has(stale) { // A removal's markers are written that much later.
		delay -= s.interval() * 11 / 10
	}
	return s.has(stray) || unproven && !l.Scrapes() && !l.mayShareFeed(s.column, delay)
}

// YieldStrays takes those for strays once another sender has their series. If it reports true, the lane must be reviewed.
func (l *Lane) YieldStrays() (yielded bool) {
	if l.Sender.Kind != evidence.Anonymous || l.open == 0 || l.Scrapes() {
		return false
	}
	for i, s := range l.all {
		if s.status == ended || l.senders[i] < 2 || !l.promisesNothing(s) {
			continue
		}
		for _, other := range l.Lanes {
			if other.Sender.Kind != evidence.Import && other.Has(i) && other.at(i).last > s.last {
				l.noteMissedBefore(i, other.at(i).first)
				l.setStatus(s, ended)
				s.flags |= stray
				yielded = true
				break
			}
		}
	}
	return yielded
}
