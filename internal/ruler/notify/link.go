package notify

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
)

const (
	lookEvery   = 500 * time.Millisecond
	leastRest   = 20 * time.Millisecond
	longestRest = 2 * time.Second
	retryEvery  = time.Second
	// A view is out of date after so long. And a post that has taken as long to fail has hung.
	staleAfter = time.Second
	// correctFor is how long a server that has stopped notifying still corrects what it has said.
	correctFor = unknownValidFor * time.Millisecond
	// muteFor is how long a failure counts if nothing is tried after it.
	muteFor = time.Minute
)

// A link keeps one Alertmanager up to date. It has one post under way at a time.
type link struct {
	notifier     *Notifier
	to           *alertmanager
	destination  *destination
	labelling    string
	news         chan struct{}
	failure      atomic.Pointer[failure] // the last, unless a success has followed
	refused      atomic.Pointer[failure] // the last alert that was taken in no form
	sent, errors prometheus.Counter

	// The rest belongs to run.
	*said
	client     *http.Client
	identities identities
	former     map[string]*identities // by labelling; see addFormerEndings
	firstLook  int64                  // when it first looked for those
	role       role                   // at the last look
	resentAt   time.Time              // whatever was accepted before this is due again
	lag        int64                  // see arrivedLate
	wary       bool                   // a post might hang, and arrive out of date
	searching  bool                   // the last round left suspects that are owed, and so gave no receipt
	heardOver  map[string]bool        // see askOfEndings
	unlistedAt time.Time              // when findDropped last failed
}

// said is what a server has posted to one Alertmanager. It outlasts a reload.
type said struct {
	told    map[string]word
	putOff  putOff
	merged  map[string]merger
	hurried []hurried  // that are yet to be judged
	lost    alert.Span // the ledger's, of which told speaks
	spokeAt time.Time  // when it last had the role to speak
}

// A word is the last that a link has posted on one alert.
type word struct {
	*message
	newsAt     time.Time // when it was last accepted as something that the Alertmanager did not know
	answeredAt time.Time // zero if the post failed, and so may or may not have arrived
	refusals   int       // of posts that had only this alert
	among      int       // while it is a suspect, the most alerts that a post with it may have
	settled    bool      // the episode has been accepted, or reported as refused
}

type failure struct {
	err error
	at  time.Time
}

func (f *failure) counts() bool { return f != nil && time.Since(f.at) < muteFor }

func newLink(n *Notifier, to *alertmanager, a *destination) *link {
	return &link{
		notifier:    n,
		to:          to,
		destination: a,
		labelling:   labellingOf(to),
		news:        make(chan struct{}, 1),
		sent:        n.sent.WithLabelValues(to.url.String()),
		errors:      n.errors.WithLabelValues(to.url.String()),
		said:        &said{told: map[string]word{}, putOff: putOff{}, merged: map[string]merger{}},
		identities:  identities{to: to},
	}
}

func (l *link) run(ctx context.Context) {
	for ctx.Err() == nil {
		done, err := l.round(ctx)
		if done || err != nil { // The Alertmanager may hear from others before the next round.
			l.heardOver = nil
		}
		switch {
		case err != nil && ctx.Err() == nil:
			if l.failure.Swap(&failure{err, time.Now()}) == nil {
				l.notifier.cfg.Logger.Error("cannot notify Alertmanager; retrying", "alertmanager", l.to.url.String(), "err", err)
			}
			pause.For(ctx, retryEvery)
		case done:
			l.rest(ctx)
		}
	}
	if l.client != nil {
		l.client.CloseIdleConnections()
	}
}

// rest waits for news. A look costs a few microseconds an alert, so with many, news gathers for up to half a second.
func (l *link) rest(ctx context.Context) {
	cost := time.Duration(len(l.told)) * 5 * time.Microsecond
	pause.For(ctx, leastRest+max(cost, min(5*cost, lookEvery)))
	pause.Until(ctx, l.news, min(max(lookEvery, 20*cost), longestRest))
}

// mute says why the Alertmanager does not hear from this server, or is "".
func (l *link) mute() string {
	for _, f := range []*failure{l.failure.Load(), l.refused.Load()} {
		if f.counts() {
			return f.err.Error()
		}
	}
	return ""
}

// round posts what is due. It is not done if it stopped in order to look at the ledger again.
func (l *link) round(ctx context.Context) (done bool, err error) {
	if l.client == nil {
		if l.client, err = l.notifier.connect(l.to.cfg); err != nil {
			return false, errors.Join(err, errors.New("check the files that --alerting-config names"))
		}
		l.failure.Store(nil)
	}
	began := time.Now()
	v := l.look()
	due := l.due(v)
	if len(due) > 0 && l.wary { // An empty post does no harm however late it arrives.
		if err := l.post(ctx, emptyPost); err != nil {
			l.errors.Add(float64(len(due)))
			return false, err
		}
		return false, nil
	}
	if _, err := l.postFor(ctx, math.MaxInt64, l.endingsBefore(due), v.now); err != nil {
		return false, err
	}
	due, lateEndings := l.holdLateEndings(due, v.now)
	all, unsure := due, l.mayMerge(due)
	isSuspect := func(m *message) bool { return l.told[m.key].among > 0 }
	suspects := slices.DeleteFunc(slices.Clone(all), func(m *message) bool { return !isSuspect(m) })
	due = slices.DeleteFunc(slices.Clone(all), isSuspect)
	for len(due) > 0 && err == nil && (due[0].owed || time.Since(began) < staleAfter) {
		var refused []*message
		refused, due, err = l.postSome(ctx, due, v.now)
		suspects = append(suspects, refused...)
	}
	if err == nil { // The search can take minutes, so it gives way to news.
		suspects, err = l.postFor(ctx, staleAfter, suspects, v.now)
	}
	l.searching = err == nil && slices.ContainsFunc(suspects, isOwed)
	due = append(due, suspects...)
	if v.role >= standIn && !slices.ContainsFunc(due, isOwed) {
		if took := time.Since(began).Milliseconds(); arrivedLate(all, v.now, took) {
			l.lag = 4 * took
		} else {
			l.destination.add(v.lost, alert.Receipt{Position: v.outbox.Raised, At: v.now + l.lag})
			l.lag = 0
		}
	}
	if err == nil {
		l.judgeHurried(ctx)
		l.findMerged(ctx, unsure)
		l.askOfEndings(ctx, lateEndings)
		l.findDropped(ctx, all, v.now)
	}
	return len(due)+len(lateEndings) == 0, err
}

func isOwed(m *message) bool { return m.owed }

// arrivedLate reports whether the posts have used up half of the time for which some episode was to be shown as firing.
// That is no delivery, and the next post allows for the delay.
func arrivedLate(posted []*message, now, took int64) bool {
	return slices.ContainsFunc(posted, func(m *message) bool { return m.owed && m.endsAt > now && m.endsAt < now+2*took })
}

func (l *link) look() view {
	correcting := time.Since(l.spokeAt) < correctFor
	v := l.notifier.look(correcting)
	speaks := v.role >= standIn || v.role == cutOff
	// After a recovery, an alert that the ledger lacks need not have ended.
	recovered := v.role != blind && v.lost != l.lost
	if recovered || (!speaks && !correcting) {
		maps.DeleteFunc(l.told, func(_ string, w word) bool { return !w.own })
		l.lost = v.lost
	}
	if speaks {
		l.spokeAt = time.Now()
	}
	if v.role == standIn && l.role != standIn { // What has stopped the server before this one may well stop this one too.
		l.wary = true
	}
	l.role = v.role
	return v
}

// wanted returns what the Alertmanager should hold, as far as a view shows it.
func (l *link) wanted(v view) map[string]*message {
	l.identities.beginLook()
	// The rules of a backup are stalled from the first moment. A page for an outage before a recovery stays, though.
	if v.unknown.Cause == alert.Stalled && v.now-catchUpWithin < v.lost.To {
		if _, told := l.told[l.identities.of(v.unknown.Alert("").Labels).key]; !told && v.role != cutOff {
			v.unknown = alert.UnknownRules{}
		}
	}
	maps.DeleteFunc(l.putOff, func(_ episodeKey, a attempt) bool { return time.Since(a.made) > validFor*time.Millisecond })
	c := composer{view: v, putOff: l.putOff, lag: l.lag, externalURL: l.notifier.cfg.ExternalURL, identities: &l.identities}
	c.receipts = [2]alert.Receipts{v.outbox.For(l.destination.id), l.destination.receiptsIn(v.lost)}
	wanted := c.compose()
	l.addMerged(wanted)
	l.addFormerEndings(wanted, c)
	for _, a := range l.notifier.ownAlerts() {
		if wanted[l.identities.of(a.Labels).key] == nil {
			c.addBuiltin(a, 0).own = true
		}
	}
	for key, w := range l.told {
		switch {
		case wanted[key] != nil:
		case w.own:
			delete(l.told, key)
		case v.role < follower: // The view lacks the alerts.
		case w.endsAt == 0: // It is one of Vouch's own, a reload has changed its labels, or so many have ended that the ledger has forgotten it.
			ended := *w.message
			ended.endsAt = v.now
			ended.owed = false
			wanted[key] = &ended
		case w.answeredAt.IsZero() && w.endsAt > v.now-validFor:
			wanted[key] = w.message
		default:
			delete(l.told, key)
		}
	}
	return wanted
}

// due returns what is to be posted, the most urgent first.
func (l *link) due(v view) []*message {
	if time.Since(l.resentAt) >= resendEvery*time.Millisecond {
		l.resentAt = time.Now()
	}
	var owed, changed, repeats []*message
	for key, m := range l.wanted(v) {
		last, told := l.told[key]
		onlyCorrects := v.role == follower && !m.own
		m.owed = m.owed && !(l.searching && last.settles(m))
		switch {
		case onlyCorrects && (!told || (last.status == m.status && !last.answeredAt.IsZero())):
		case m.owed && !onlyCorrects:
			owed = append(owed, m)
		case m.unsent && told && last.answeredAt.Compare(l.resentAt) >= 0:
		case !told || last.status != m.status || last.answeredAt.IsZero():
			changed = append(changed, m)
		case m.repeated && last.answeredAt.Before(l.repeatBefore(m)):
			repeats = append(repeats, m)
		}
	}
	slices.SortFunc(changed, func(a, b *message) int { return cmp.Compare(a.endsAt, b.endsAt) }) // Those that fire come first.
	slices.SortFunc(repeats, func(a, b *message) int { return l.told[a.key].answeredAt.Compare(l.told[b.key].answeredAt) })
	return slices.Concat(owed, changed, repeats)
}

func (l *link) repeatBefore(m *message) time.Time {
	if l.notifier.cfg.Plain && m.episode != nil {
		return time.Now().Add(-plainResendAfter * time.Millisecond)
	}
	return l.resentAt
}

// postSome posts as many messages as fit in one request. Those that it returns are still due.
func (l *link) postSome(ctx context.Context, due []*message, now int64) (refused, rest []*message, err error) {
	var p payload
	taken := 0
	among := l.told[due[0].key].among
	for ; taken < min(len(due), cmp.Or(among, len(due))) && l.told[due[taken].key].among == among && !p.full(); taken++ {
		m, cfg := due[taken], &l.notifier.cfg
		p.add(cfg.inForm(cfg.body(m, now), l.told[m.key].form()))
	}
	if refused, err = l.deliver(ctx, due[:taken], p); err != nil {
		return nil, due, err
	}
	return refused, due[taken:], nil
}

// postFor goes on until each message is accepted or reported, or its time is up. It returns the rest.
// Those that are owed come first, and of them the ones that are nearest to an answer.
func (l *link) postFor(ctx context.Context, longest time.Duration, due []*message, now int64) (_ []*message, err error) {
	rank := func(m *message) int {
		if m.owed {
			return l.told[m.key].among
		}
		return l.told[m.key].among + alertsInPost
	}
	slices.SortStableFunc(due, func(a, b *message) int { return cmp.Compare(rank(a), rank(b)) })
	for began := time.Now(); len(due) > 0 && err == nil && time.Since(began) < longest; {
		var refused []*message
		refused, due, err = l.postSome(ctx, due, now)
		due = append(refused, due...)
	}
	return due, err
}

func (w word) settles(m *message) bool { return w.settled && w.startsAt == m.startsAt }

// postAlerts posts the payload of some messages, and notes that they have been told.
func (l *link) postAlerts(ctx context.Context, some []*message, p payload) error {
	err := l.post(ctx, p.encode())
	if err != nil && p.bytes >= bytesInPost { // A proxy may hang up on so much, before its answer is read.
		err = refusal{err}
	}
	var answeredAt time.Time
	if err == nil {
		answeredAt = time.Now()
		l.sent.Add(float64(len(some)))
	} else if !isRefusal(err) {
		l.errors.Add(float64(len(some)))
	}
	for _, m := range some {
		w := l.told[m.key]
		if err == nil {
			l.noteAccepted(w, m)
			if l.isNews(w, m) {
				w.newsAt = answeredAt
			}
		}
		w.settled = err == nil || w.settles(m)
		w.message, w.answeredAt = m, answeredAt
		if err == nil {
			w.among = 0
			if m.unsent {
				l.putOff.note(m, m.sentAt)
			}
		}
		l.told[m.key] = w
	}
	return err
}

func (l *link) post(ctx context.Context, body []byte) error {
	began := time.Now()
	err := l.to.post(ctx, l.client, body)
	if err == nil {
		l.wary = false
		l.failure.Store(nil)
		return nil
	}
	l.wary = l.wary || time.Since(began) > staleAfter
	if !isRefusal(err) {
		l.resentAt = time.Now() // An Alertmanager that restarts forgets its alerts.
	}
	return err
}
