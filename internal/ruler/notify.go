package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/certificate"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/pause"
)

const (
	notifyEvery = 500 * time.Millisecond
	resendEvery = 30 * time.Second
	resendEnded = 15 * time.Minute // as in Prometheus
	retryEvery  = 3 * time.Second  // while an Alertmanager does not take what it is sent
	// validFor is how long Alertmanager keeps an alert firing with no word from us. Prometheus's four
	// minutes would let an outage of Vouch resolve everything.
	validFor = time.Hour
	// Plain notifications follow Prometheus's specification of an alert generator. Each alert is sent again on its own time.
	plainResendAfter, plainValidFor = time.Minute, 4 * time.Minute
	// The alert on unknown rules may come from a server that nobody can take over from, so it lapses sooner.
	unknownValidFor = 4 * resendEvery
	// frozenAfter is a gap between rounds that means that the server was not running. It then has as
	// long again to reach the others, before it takes itself for cut off.
	frozenAfter = 30 * time.Second
	// longestReplay is Alertmanager's usual group_interval.
	longestReplay = 5 * time.Minute
)

// A notifyLoop sends what the ledger says, and nothing that has not been committed.
type notifyLoop struct {
	*Ruler
	sender      *sender
	resentAt    time.Time            // zero while another server notifies
	plainAt     time.Time            // when plain notifications were last looked through
	plainSentAt map[string]time.Time // by alert
	replays     map[string]replay    // by alert
	longUnknown *notifier.Alert
	unknownAt   time.Time // when that was sent

	mismatch *alert.Mismatch // the last that was sent

	lastRound, wokeAt time.Time
	askedAt, othersAt time.Time // when it last asked Alertmanager about the others, and how far they had decided
}

func (r *Ruler) notify(ctx context.Context) {
	if !r.notifies() {
		return
	}
	sender, err := r.startSender()
	defer sender.close()
	if err != nil {
		r.cfg.Logger.Error("cannot notify Alertmanager; retrying; check the files that --alerting-config names", "err", err)
	}
	for ; err != nil; err = sender.start(r.alerting) {
		if !pause.For(ctx, retryEvery) {
			return
		}
	}
	var own sync.WaitGroup
	own.Go(func() { r.reportOwn(ctx, sender) })
	s := notifyLoop{Ruler: r, sender: sender, plainSentAt: map[string]time.Time{}}
	for r.await(ctx, s.busy) == nil && pause.Until(ctx, r.news, notifyEvery) {
		if r.cfg.Clock.Doubt() == nil { // An end that is dated too early would resolve an alert.
			s.round(ctx, r.cfg.Clock.Now())
		}
	}
	own.Wait() // Deferred, this would hold up a panic for ever, in a server that looks well and pages nobody.
}

// busy reports whether there may be something to send. It is called with the lock held.
func (s *notifyLoop) busy(l *alert.Ledger) bool {
	return len(l.States)+len(s.outbox)+len(s.replays) > 0 || s.longUnknown != nil || l.Mismatch.Fires(s.now())
}

func (s *notifyLoop) round(ctx context.Context, now time.Time) {
	standsIn := s.standsIn()
	if standsIn && s.resentAt.IsZero() {
		s.sender.standIns.Add(1)
	}
	current, notifying := s.confirmedLately(), s.notifying() || standsIn
	s.mu.Lock()
	occurrences := append(s.endReplays(now), s.outbox...)
	// With no rules left there are no heartbeats, and everyone says that their alerts have ended.
	notifying, s.outbox = notifying || len(s.ledger.States) == 0, nil
	switch since := now.Sub(s.resentAt); {
	// After a failure, or another server's turn, Alertmanager may lack the end of any alert that has yet to lapse there.
	case notifying && since > retryEvery && (s.sender.failed.Swap(false) || s.resentAt.IsZero() && !s.cfg.Plain):
		occurrences, s.resentAt = append(occurrences, activeOccurrences(s.ledger, now.Add(-validFor))...), now
	case notifying && s.cfg.Plain && now.Sub(s.plainAt) > retryEvery:
		occurrences, s.plainAt = append(occurrences, s.plainlyDue(now)...), now
		if since > resendEvery { // Vouch's own alerts keep to their usual times.
			s.resentAt = now
		}
	case notifying && !s.cfg.Plain && since > resendEvery:
		occurrences, s.resentAt = append(occurrences, activeOccurrences(s.ledger, now.Add(-resendEnded))...), now
	}
	if notifying {
		occurrences = append(occurrences, stillFiring(s.ledger, occurrences)...)
	}
	unknownRules, mismatch := s.ledger.UnknownRules(now.UnixMilli()), s.ledger.Mismatch
	s.mu.Unlock()
	s.noteLate(occurrences, now)

	// To a server that is behind, every rule looks stalled. It says so only if nobody else is heard.
	if alone := s.cutOff(now) && !s.othersDecide(ctx, now); current || notifying || alone {
		s.reportUnknownRules(unknownRules, notifying || alone, now)
	}
	if !notifying {
		s.resentAt = time.Time{}
		return
	}
	if mismatch.Fires(now.UnixMilli()) && (mismatch != s.mismatch || s.resentAt.Equal(now)) {
		s.mismatch = mismatch
		s.sender.Send(s.builtin(mismatch.Alert(s.cfg.ExternalURL), time.UnixMilli(mismatch.Until), "alerts"))
	}
	// Alertmanager orders an alert's updates by when they arrive, so a batch must have only the last.
	newest := map[string]*notifier.Alert{}
	for _, e := range occurrences {
		newest[e.Key()] = s.notification(e, now)
	}
	batch := make([]*notifier.Alert, 0, len(newest))
	for key, a := range newest {
		batch = append(batch, a)
		if s.cfg.Plain {
			s.plainSentAt[key] = now
		}
	}
	s.sender.Send(batch...)
}

// plainlyDue returns the alerts that have not been sent for a minute, but for those that have resolved and are pending again.
func (s *notifyLoop) plainlyDue(now time.Time) []*alert.Occurrence {
	maps.DeleteFunc(s.plainSentAt, func(_ string, at time.Time) bool { return now.Sub(at) >= plainResendAfter })
	active := map[string]bool{}
	for _, state := range s.ledger.States {
		for _, a := range state.Alerts {
			active[a.Key()] = true
		}
	}
	return slices.DeleteFunc(activeOccurrences(s.ledger, now.Add(-resendEnded)), func(e *alert.Occurrence) bool {
		_, sent := s.plainSentAt[e.Key()]
		return sent || e.EndedAt != 0 && active[e.Key()]
	})
}

// cutOff reports whether the server has long been without the log, and not because it was frozen.
func (s *notifyLoop) cutOff(now time.Time) bool {
	if now.Sub(s.lastRound) > frozenAfter {
		s.wokeAt = now
	}
	s.lastRound = now
	return s.unconfirmed() > millis(alert.UnknownAfter) && now.Sub(s.wokeAt) > frozenAfter
}

// othersDecide asks Alertmanager, which is the one place that both sides of a partition may reach.
func (s *notifyLoop) othersDecide(ctx context.Context, now time.Time) bool {
	recent := func() bool { return now.Sub(s.othersAt) < millis(alert.UnknownAfter) }
	if !recent() && now.Sub(s.askedAt) > resendEvery {
		s.askedAt, s.othersAt = now, newestWatermark(ctx, s.alerting)
	}
	return recent()
}

// activeOccurrences returns the alerts that have resolved since a time, and then all that fire.
func activeOccurrences(l *alert.Ledger, since time.Time) (all []*alert.Occurrence) {
	for _, e := range l.Ended {
		if e.Pages() && max(shownUntil(e), e.ResolvedAt) > since.UnixMilli() && stillOver(l, e) {
			all = append(all, e)
		}
	}
	return append(all, firingOccurrences(l, func(labels.Labels) bool { return true })...)
}

// stillOver holds back an end from before a restore or a recovery until its rule has caught up. The alert may have
// fired again in the time that was lost, and Alertmanager would take the old end for that episode's.
func stillOver(l *alert.Ledger, e *alert.Occurrence) bool {
	s := l.States[e.Rule]
	if s == nil || max(e.EndedAt, e.ResolvedAt) > l.Lost.From {
		return true
	}
	return s.Last > l.Lost.To && !slices.ContainsFunc(s.Alerts, func(a alert.Alert) bool { return labels.Equal(a.Labels, e.Labels) })
}

// stillFiring returns the alerts that fire with the labels of one that has ended. To Alertmanager they are
// the same alert, which must not resolve while any rule has it, as when a rule is moved to another file.
func stillFiring(l *alert.Ledger, occurrences []*alert.Occurrence) []*alert.Occurrence {
	ended := map[uint64]bool{} // By hash. A collision only has an alert sent once more.
	for _, e := range occurrences {
		if e.EndedAt != 0 {
			ended[e.Labels.Hash()] = true
		}
	}
	if len(ended) == 0 {
		return nil
	}
	return firingOccurrences(l, func(of labels.Labels) bool { return ended[of.Hash()] })
}

func firingOccurrences(l *alert.Ledger, chosen func(labels.Labels) bool) (all []*alert.Occurrence) {
	for id, s := range l.States {
		for _, a := range s.Alerts {
			if a.Pages() && chosen(a.Labels) {
				all = append(all, alert.OccurrenceOf(l.Rules().Alerting[id], a))
			}
		}
	}
	return all
}

func (s *notifyLoop) notification(e *alert.Occurrence, now time.Time) *notifier.Alert {
	// The ledger of an earlier release may have lost an alert's evidence.
	v, notes := cmp.Or(e.Evidence, &alert.Evidence{Step: e.FiredAt}), labels.NewBuilder(e.Annotations)
	absent := strings.Join(v.Absent, ", ")
	if more := v.AbsentCount - len(v.Absent); more > 0 {
		absent += fmt.Sprintf(" and %d more", more)
	}
	ask := url.Values{"query": {e.Expr}, "time": {strconv.FormatFloat(certificate.Seconds(v.Step), 'f', -1, 64)}}
	link := s.link("query?" + ask.Encode())
	answer := link + "&cut=" + v.Cut
	if v.StalenessBound != 0 {
		bound := model.Duration(millis(v.StalenessBound)).String()
		notes.Set(rule.MaxStalenessOption, bound)
		answer += "&max_staleness=" + bound
	}
	if e.Partial != nil {
		notes.Set("vouch_partial", e.Partial.String())
		answer += "&min_coverage=0"
	}
	notes.Set("vouch_source", string(v.Source)).Set(watermarkNote, timeText(int64(v.Watermark*1000))).
		Set("vouch_absent", cmp.Or(absent, "none")).Set("vouch_answer", answer)
	if e.UnknownSince != 0 {
		notes.Set("vouch_unknown_since", timeText(e.UnknownSince))
	}
	a := &notifier.Alert{Labels: e.Labels, Annotations: notes.Labels(), StartsAt: time.UnixMilli(e.FiredAt), EndsAt: now.Add(validFor), GeneratorURL: link}
	if s.cfg.Plain {
		a.Annotations, a.EndsAt = e.Annotations, now.Add(max(plainValidFor, 4*millis(e.Interval)))
	}
	if e.EndedAt != 0 {
		a.EndsAt = s.endOf(e, now)
	}
	return a
}

// A replay is an alert that has ended, and is still to be shown as firing.
type replay struct {
	until time.Time
	last  *alert.Occurrence
}

// shownUntil lets an alert that was raised late, as while rules catch up, last for as long as it would have. Alertmanager pages
// nobody for one that it has known only as resolved, or only between two flushes of its group.
func shownUntil(e *alert.Occurrence) int64 {
	return max(e.EndedAt, e.RaisedAt+min(e.EndedAt-e.FiredAt, longestReplay.Milliseconds()))
}

// noteLate finds the replays. Alertmanager keeps one alert for a set of labels, so the longest of several episodes counts.
func (s *notifyLoop) noteLate(occurrences []*alert.Occurrence, now time.Time) {
	if s.replays == nil {
		s.replays = map[string]replay{}
	}
	for _, e := range occurrences {
		if e.EndedAt == 0 {
			continue
		}
		until := s.replays[e.Key()].until
		if own := time.UnixMilli(shownUntil(e)); e.WasLate() && own.After(until) {
			until = own
		}
		if until.After(now) {
			s.replays[e.Key()] = replay{until, e}
		}
	}
}

// endReplays returns those whose time is up. They must be sent again, since Alertmanager
// does not bring the end of a firing alert forward, unless it is told of one that is past.
func (s *notifyLoop) endReplays(now time.Time) (over []*alert.Occurrence) {
	for key, r := range s.replays {
		if !r.until.After(now) {
			over = append(over, r.last)
			delete(s.replays, key)
		}
	}
	return over
}

func (s *notifyLoop) endOf(e *alert.Occurrence, now time.Time) time.Time {
	if until := s.replays[e.Key()].until; until.After(now) {
		return until
	}
	return time.UnixMilli(e.EndedAt)
}

// reportUnknownRules goes past the log, which may be the trouble. Every server works it out alike, so
// the next notifying server carries on.
func (s *notifyLoop) reportUnknownRules(b alert.UnknownRules, send bool, now time.Time) {
	if s.longUnknown != nil && !labels.Equal(s.longUnknown.Labels, b.Alert("").Labels) {
		ended := *s.longUnknown
		ended.EndsAt = now
		if send || !s.unknownAt.IsZero() {
			s.sender.Send(&ended)
		}
		s.longUnknown, s.unknownAt = nil, time.Time{}
	}
	if b.Cause == "" {
		return
	}
	s.longUnknown = s.builtin(b.Alert(s.cfg.ExternalURL), now.Add(unknownValidFor), "rules")
	if send && (now.Sub(s.unknownAt) > resendEvery || s.resentAt.Equal(now)) {
		s.sender.Send(s.longUnknown)
		s.unknownAt = now
	}
}

func (s *notifyLoop) builtin(a alert.Alert, until time.Time, path string) *notifier.Alert {
	notes := labels.NewBuilder(a.Annotations).Set("vouch_reported_by", s.cfg.Name)
	return &notifier.Alert{Labels: a.Labels, Annotations: notes.Labels(), StartsAt: time.UnixMilli(a.FiredAt), EndsAt: until, GeneratorURL: s.link(path)}
}

func (s *notifyLoop) link(path string) string { return s.cfg.ExternalURL + "/api/v1/" + path }

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
