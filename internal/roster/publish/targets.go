package publish

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A target is the series that change hands together: those of one job and member. Other labels do not count, so that a
// target stays the same while one replica has relabelled it and the other has not.
type target struct {
	number      int32 // see column
	member, key uint64
	columns     []int32
	ups         []int32
	contenders  []contender

	terms   []term // in order; see terms.go
	waiting []turn // by time, and then by lane
	shelved []turn // those that might have faked a reset; see shelve
	deleted Spans  // the times of which samples have been deleted

	solid               int64 // the last term has lacked nothing after this time
	tolerated           int   // the owner's next scrape may lack so many series, since no rival does better
	seal                int64 // how far answers reach,
	sealed              int64 // and the furthest that they have, as far as that is not in the future
	ownLedger, upLedger ledger
	hold                int64 // the seal must not pass this; see hold.go
	muted               bool  // the verdict leaves out an absence of the owner's, since the seal is held before it

	spellings map[int32]int32 // nil until it is needed
	searched  int             // see HasWholeTurn. No decision depends on it
}

// A contender is a lane that scrapes a target.
type contender struct {
	lane     Lane
	witness  int32 // its newest up or, if it has none, its series with the newest value; or -1
	newest   int64 // its newest turn
	phase    int64 // that of its witness
	interval int64 // the last that a witness has shown, or 0
}

// contender is nil for a lane that is none.
func (t *target) contender(lane Lane) *contender {
	for n := 0; t != nil && n < len(t.contenders); n++ {
		if t.contenders[n].lane == lane {
			return &t.contenders[n]
		}
	}
	return nil
}

// intervalOf is a lane's, or else the shortest of the others', or else 0.
func (t *target) intervalOf(lane Lane) (interval int64) {
	if t == nil {
		return 0
	}
	for _, c := range t.contenders {
		if c.lane == lane && c.interval != 0 {
			return c.interval
		}
		interval = shorter(interval, c.interval)
	}
	return interval
}

func (s *Splice) witnessOf(c *contender) Standing { return s.standingOf(c.lane, c.witness) }

// hasTarget reports whether a contender, which may be nil, has not let its target go.
func (s *Splice) hasTarget(c *contender) bool { return c != nil && s.witnessOf(c).goesOn() }

// hasUp reports whether a contender's turns are those of an up. Then a series that its target dates has no part in them.
func (s *Splice) hasUp(c *contender) bool { return c.witness >= 0 && s.columns[c.witness].role == up }

// hear takes a contender's sample.
func (s *Splice) hear(c *contender, i int32, t int64, marker bool) {
	isBetter := s.columns[i].role == up && !s.hasUp(c)
	isLater := t > c.phase || (t == c.phase && i >= c.witness) // The order in which a batch's series are offered must not matter.
	isNewer := isLater && (s.columns[i].role == up || !s.hasUp(c))
	replaces := !marker && (isBetter || isNewer)
	if c.witness < 0 || replaces {
		c.witness, c.phase = i, t
	}
	c.newest = max(c.newest, t)
}

// learnIntervals believes a longer interval sooner than a lane does, if two contenders show it. Each would otherwise seem to miss turns that the other supplies.
func (s *Splice) learnIntervals(t *target) {
	isAlike := func(a, b int64) bool { return !isLonger(a, b) && !isLonger(b, a) && min(a, b) != 0 }
	agreed := s.agreedPace(t)
	for n := range t.contenders {
		c, own := &t.contenders[n], s.witnessOf(&t.contenders[n])
		before := c.interval
		if s.hasUpsInterval(t, c) {
			own.Interval = 0
		}
		goesOnSlower := isLonger(c.interval, own.Interval) && isAlike(own.Gaps[0], c.interval)
		if own.Interval != 0 && !goesOnSlower && !s.isPause(t, c, own) {
			c.interval = own.Interval
		}
		for k := 0; c.interval == 0 && k < len(t.ups) && s.goesBy(format.SeamsOfShortLives); k++ { // One batch may have both the end of an up and its successor's first sample.
			if former := s.standingOf(c.lane, t.ups[k]); t.ups[k] != c.witness && former.Gaps[1] != 0 {
				c.interval = former.Interval
			}
		}
		for k := 0; isLonger(own.Gaps[0], c.interval) && k < len(t.contenders); k++ {
			theirs := s.witnessOf(&t.contenders[k])
			isShownTwice := isAlike(own.Gaps[0], own.Gaps[1]) || isAlike(theirs.Gaps[0], theirs.Gaps[1])
			agreesLately := isAlike(own.Gaps[0], theirs.Gaps[0]) && theirs.Last > own.Last-2*own.Gaps[0]
			if k != n && agreesLately && isShownTwice {
				c.interval = min(own.Gaps[0], theirs.Gaps[0])
			}
		}
		if isLonger(agreed, c.interval) {
			c.interval = agreed
		}
		isOneGap := c.interval != 0 && own.Last-own.First == c.interval && !s.isStated(c, own)
		for k := 0; isOneGap && k < len(t.contenders); k++ { // Its only gap may be a pause, as a rival can show later.
			c.interval = shorter(c.interval, t.contenders[k].interval)
		}
		isShorter := c.interval != 0 && (before == 0 || isLonger(before, c.interval))
		s.changed = s.changed || (isShorter && len(t.contenders) > 1) // See firstgaps.go.
	}
}

// isPause reports whether a witness's interval is no more than a long gap. A marker comes whenever its sender stops, a first gap that is
// longer than a rival's interval may be a loss, and some senders keep no interval at all.
func (s *Splice) isPause(t *target, c *contender, witness Standing) bool {
	known := t.intervalOf(c.lane)
	isSeldomFor := func(rival contender) bool { return s.source.IsTooSeldom(c.lane, rival.lane, c.witness) }
	isLonger := witness.Interval > known && (witness.Last-witness.First == witness.Interval || slices.ContainsFunc(t.contenders, isSeldomFor))
	mayBeLoss := isLonger && !s.isStated(c, witness)
	return known != 0 && (witness.Marker || mayBeLoss)
}

// isStated reports whether a witness's interval is what its collector has said. What is left of a damaged spool may not say.
func (s *Splice) isStated(c *contender, witness Standing) bool {
	return s.source.Sender(c.lane).Collects && witness.Gaps[1] != 0
}

// commonGap returns the shortest of the contenders' newest gaps if each is longer than its interval, and otherwise 0.
func (s *Splice) commonGap(t *target) (gap int64) {
	newest, count := batch.Never, 0
	for _, c := range t.contenders {
		newest = max(newest, c.phase)
	}
	for n := range t.contenders {
		switch witness := s.witnessOf(&t.contenders[n]); {
		case witness.Last < newest-longestTurn || witness.Marker:
		case !isLonger(witness.Gaps[0], witness.Interval) || witness.Gaps[0] > longestTurn:
			return 0
		default:
			gap, count = shorter(gap, witness.Gaps[0]), count+1
		}
	}
	if count < 2 {
		return 0
	}
	return gap
}

func isLonger(gap, interval int64) bool { return interval != 0 && gap > interval*5/4 }

// scrapes reports whether a lane does. One without a replica label is known to only from its first up, and has published as a pusher until then.
func (s *Splice) scrapes(lane Lane) bool {
	if s.scrapers.has(lane) || !s.source.Sender(lane).Scrapes {
		return s.scrapers.has(lane)
	}
	s.scrapers.add(lane)
	for i := range int32(len(s.columns)) {
		standing := s.standingOf(lane, i)
		s.columns[i].dated = standing.Dated
		isUnscraped := standing.Last == batch.Never || standing.Stray
		if isUnscraped || (standing.Dated && s.hasNoTurns(i)) {
			continue
		}
		t, c := s.enter(lane, i)
		if standing.Dated {
			continue
		}
		s.hear(c, i, standing.Last, standing.Marker)
		if s.columns[i].tail == lane && t.isOnlyOf(lane) {
			t.stretch(lane, min(max(standing.First, s.source.Forgotten().To+1), standing.Last)) // The time before is nobody's.
			t.stretch(lane, standing.Last)
		}
	}
	return true
}

// Date says that a collector's scrape has had a series with its target's own timestamp.
func (s *Splice) Date(i int32) { s.columns[i].dated = true }

// hasNoTurns reports whether a dated series has no up beside it that tells turns, and then takes it out of its target. No time shows
// which scrape a sample is of, so each is decided by itself; see turnless.go.
func (s *Splice) hasNoTurns(i int32) bool {
	t, up := s.targetOf(i), s.source.Target(i)
	isInTurns := t != nil && slices.ContainsFunc(t.ups, s.tellsTurns)
	if isInTurns || (up != i && s.tellsTurns(up)) {
		return false
	}
	if t == nil && s.goesBy(format.ResultsOfRules) && s.isBesideUp(i) {
		return false
	} else if t != nil {
		s.dropColumn(t, i)
	}
	return true
}

// tellsTurns reports whether an up has the times of its senders' scrapes. One that is federated has another scraper's.
func (s *Splice) tellsTurns(up int32) bool {
	isDatedFor := func(lane Lane) bool { return s.source.Standing(lane, up).Dated && s.source.Sender(lane).Collects }
	return !s.goesBy(format.FederatedSeries) || !(s.columns[up].dated || slices.ContainsFunc(s.source.Lanes(), isDatedFor))
}

func (s *Splice) dropColumn(t *target, i int32) {
	isIt := func(other int32) bool { return other == i }
	t.columns = slices.DeleteFunc(t.columns, isIt)
	if slices.Contains(t.ups, i) {
		t.ups = slices.DeleteFunc(t.ups, isIt)
		for n := range t.contenders {
			if t.contenders[n].witness == i {
				t.contenders[n].witness = -1
			}
		}
	}
	s.columns[i].target, t.spellings = 0, nil
	s.relist()
}

// isBesideUp reports whether a series that has no target yet has the job and member of one with an up.
func (s *Splice) isBesideUp(i int32) bool {
	return slices.ContainsFunc(s.byKey[s.keyOf(s.memberOf(i), i)], func(t *target) bool { return slices.ContainsFunc(t.ups, s.tellsTurns) })
}

// enter gives a series a target, and makes a lane one of its contenders, unless that has been done.
func (s *Splice) enter(lane Lane, i int32) (*target, *contender) {
	t := s.targetOf(i)
	if t == nil {
		member := s.memberOf(i)
		key := s.keyOf(member, i)
		n := slices.IndexFunc(s.byKey[key], func(t *target) bool { return s.isScrapedBy(t, lane) })
		if n >= 0 {
			t = s.byKey[key][n]
		} else {
			t = s.addTarget(member, key)
		}
		s.addColumn(t, i)
	}
	if t.contender(lane) == nil {
		for _, other := range t.contenders {
			s.rivals.add(pairOf(s.name(lane), s.name(other.lane)))
		}
		t.contenders = append(t.contenders, contender{lane: lane, witness: -1, newest: batch.Never, interval: s.intervalBeside(t, lane)})
		s.changed = true
	}
	return t, t.contender(lane)
}

// intervalBeside returns a lane's interval for another target of the same job and member, or 0. The two may be one, under other labels.
func (s *Splice) intervalBeside(t *target, lane Lane) int64 {
	for _, twin := range s.byKey[t.key] {
		if c := twin.contender(lane); c != nil {
			return c.interval
		}
	}
	return 0
}

// isScrapedBy reports whether a lane, or a rival of it, is one of a target's contenders. Other senders may mean another thing by its job and instance.
func (s *Splice) isScrapedBy(t *target, lane Lane) bool {
	isRival := func(c contender) bool { return s.rivals.has(s.name(c.lane), s.name(lane)) }
	return t.contender(lane) != nil || slices.ContainsFunc(t.contenders, isRival)
}

func (s *Splice) memberOf(i int32) uint64 {
	if member, isResult := s.resultOf(i); isResult || s.byMetric {
		return member
	}
	return s.source.Member(i)
}

func (s *Splice) keyOf(member uint64, i int32) uint64 {
	if s.dividers[member] == nil {
		return member
	} else if s.dividers[member][0] == model.MetricNameLabel {
		s.rejoins = s.rejoins || roleOf(s.source.Metric(i)) == up // It has one after all.
		others, _ := s.source.Labels(i).HashForLabels(nil, s.dividers[member][1:]...)
		return member + others + xxhash.Sum64String(stem(s.source.Metric(i)))
	}
	hash, _ := s.source.Labels(i).HashForLabels(nil, s.dividers[member]...)
	return member + hash
}

func (s *Splice) addTarget(member, key uint64) *target {
	t := &target{member: member, key: key, seal: batch.Never, sealed: batch.Never, hold: batch.Forever, solid: batch.Never}
	if past := s.source.Forgotten(); past.From < past.To { // Nobody knows any longer who had it then.
		t.terms = []term{newTerm(nobody, past.From+1, past.To)}
	}
	s.list(t)
	return t
}

func (s *Splice) list(t *target) {
	s.targets = append(s.targets, t)
	s.byKey[t.key] = append(s.byKey[t.key], t)
	t.number = int32(len(s.targets))
}

func (s *Splice) addColumn(t *target, i int32) {
	s.columns[i].target = t.number
	s.columns[i].role = roleOf(s.source.Metric(i))
	t.columns = append(t.columns, i)
	t.spellings = nil
	if s.columns[i].role == up {
		t.ups = append(t.ups, i)
	}
}

// relist drops the targets that have no series left, and numbers the rest.
func (s *Splice) relist() {
	all := s.targets
	s.targets, s.byKey = nil, map[uint64][]*target{}
	for _, t := range all {
		if len(t.columns) > 0 {
			s.list(t)
		}
		for _, i := range t.columns {
			s.columns[i].target = t.number
		}
	}
	s.changed = true
}

// contenderFor goes by what a lane has sent of a target's series. It has no witness if that is nothing.
func (s *Splice) contenderFor(t *target, lane Lane) contender {
	c := contender{lane: lane, witness: -1, newest: batch.Never}
	for _, i := range t.columns {
		if standing := s.standingOf(lane, i); standing.Last != batch.Never && !standing.Stray {
			s.hear(&c, i, standing.Last, standing.Marker)
		}
	}
	return c
}

// DifferByAddedLabels reports whether either of two series has all the other's labels.
func DifferByAddedLabels(a, b labels.Labels) bool { return includes(a, b) || includes(b, a) }

func includes(whole, part labels.Labels) bool {
	all := true
	part.Range(func(l labels.Label) { all = all && whole.Get(l.Name) == l.Value })
	return all
}
