package proxy

import "time"

const (
	// probeEvery is how often a server is asked whether it is ready, while there are readers.
	probeEvery = 250 * time.Millisecond
	// probeAfter is how long a server may owe replies and send none before it is probed at once.
	probeAfter = 20 * time.Millisecond
	// probeWait is how long a probe may take, beyond twice what those of that server usually do.
	probeWait = 40 * time.Millisecond
	// Moving requests has a price: each needs a connection, and its graph is in no other server's cache. If that
	// made the next server pause too, soon every request would be at every server. So a probe gets probePerRequest
	// more for each request beyond a few that would be moved, up to crowdedWait. And it gets all of that for crowdedFor after
	// two servers have been silent for a moment, since the others are then most likely just busy too.
	fewRequests             = 20
	probePerRequest         = 2 * time.Millisecond
	crowdedWait, crowdedFor = 500 * time.Millisecond, 10 * time.Second
	// stoppedAfter is the silence after which a server's requests move, however many have lately.
	stoppedAfter = crowdedWait + 200*time.Millisecond
	// goneAfter is the silence after which requests that have nowhere else to go are given up.
	goneAfter = 5 * time.Second
	// maxProbation is how long a server that was away must answer before it is used again.
	maxProbation = 2 * time.Second

	// A request is late after lateAfter. A server is slow if most of its requests are, and few of the
	// others'. It is then passed over for slowFor.
	lateAfter = 100 * time.Millisecond
	slowFor   = 5 * time.Second
	// lateMemory is the least time over which that is judged. A busy server has dozens of requests in any pause, and
	// moving it makes thousands of panels load anew elsewhere. See journal/decisions/summaries/the-opening.md.
	lateMemory = 3 * time.Second
)

// A state says how much to expect of a server. The best comes first.
type state int

const (
	answering state = iota
	slow
	unready // it says so, refuses connections, or has only just come back
	silent
	stopped // silent for longer than load explains
	gone
)

// health is what is known of one server. It has no clock of its own.
type health struct {
	waiting int       // requests under way
	quiet   time.Time // since when it has owed a reply and given none
	late    float64   // the share of recent requests that were
	lately  float64   // about how many were timed in the last lateMemory
	timedAt time.Time

	probed    time.Time // when the last probe was sent
	probing   bool
	allowance time.Duration // what it may take beyond the usual
	roundTrip time.Duration // of its probes, smoothed

	failedSince time.Time // zero unless the last news was bad
	usableFrom  time.Time
	slowUntil   time.Time
	paused      time.Time // when it last answered a probe for which it had been taken to be silent
}

func (h *health) owes() bool { return h.waiting > 0 || h.probing }

func (h *health) asked(now time.Time) {
	if !h.owes() && h.failedSince.IsZero() {
		h.quiet = now
	}
	h.waiting++
}

func (h *health) heard(now time.Time) { h.quiet = now }

func (h *health) failed(now time.Time) {
	if h.failedSince.IsZero() {
		h.failedSince = now
	}
}

// timed notes whether a request was late. It takes eleven in a row to make a prompt server look slow, and all those of two seconds.
func (h *health) timed(now time.Time, late bool) {
	h.lately, h.timedAt = 1+h.lately*max(0, 1-now.Sub(h.timedAt).Seconds()/lateMemory.Seconds()), now
	weight := 1 / max(16, h.lately)
	h.late -= weight * h.late
	if late {
		h.late += weight
	}
}

// startProbe reports whether a probe is due, and if so takes it to be sent.
func (h *health) startProbe(now time.Time) bool {
	suspect := h.waiting > 0 && now.Sub(h.quiet) >= probeAfter && now.Sub(h.probed) >= probeAfter
	if h.probing || !suspect && now.Sub(h.probed) < probeEvery {
		return false
	}
	if !h.owes() && h.failedSince.IsZero() {
		h.quiet = now
	}
	h.probing, h.probed, h.allowance = true, now, min(time.Duration(max(0, h.waiting-fewRequests))*probePerRequest, crowdedWait)
	return true
}

// endProbe puts a server on probation for as long as it was away: no time to speak of after a hiccup,
// and enough to catch up after a freeze.
func (h *health) endProbe(now time.Time, ready bool) {
	h.probing = false
	if !ready {
		h.failed(now)
		return
	}
	h.roundTrip += (min(now.Sub(h.probed), 2*h.roundTrip+probeWait) - h.roundTrip) / 8
	if h.failedSince.After(h.probed) && now.Sub(h.probed) < maxProbation {
		h.paused = now
	}
	if !h.failedSince.IsZero() {
		h.usableFrom, h.failedSince = now.Add(min(now.Sub(h.failedSince), maxProbation)), time.Time{}
	}
}

func (h *health) timeout() time.Duration { return probeWait + 2*h.roundTrip + h.allowance }

// restFor is how long it is at least until the server's silence calls for a probe, or makes that late.
func (h *health) restFor(now time.Time) time.Duration {
	waited := min(now.Sub(h.quiet), now.Sub(h.probed))
	switch {
	case h.probing:
		return h.timeout() - waited
	case h.waiting > 0:
		return probeAfter - waited
	}
	return probeEvery
}

// judge returns the server's state.
func (h *health) judge(now time.Time) state {
	timeout := h.timeout()
	switch {
	case h.owes() && !h.failedSince.IsZero() && now.Sub(h.quiet) >= goneAfter:
		return gone
	case h.probing && now.Sub(h.probed) >= timeout && now.Sub(h.quiet) >= timeout:
		h.failed(now)
		if min(now.Sub(h.probed), now.Sub(h.quiet)) >= stoppedAfter+2*h.roundTrip {
			return stopped
		}
		return silent
	case !h.failedSince.IsZero() || now.Before(h.usableFrom):
		return unready
	case now.Before(h.slowUntil):
		return slow
	}
	return answering
}

// allowForLoad gives every probe the longest wait while two servers have lately paused.
func allowForLoad(servers []*server, now time.Time) {
	paused := 0
	for _, s := range servers {
		if now.Sub(s.paused) < crowdedFor {
			paused++
		}
	}
	for i := 0; paused > 1 && i < len(servers); i++ {
		servers[i].allowance = crowdedWait
	}
}

// markSlow passes over a server that alone is slow. If several are, the load is the cause, and moving
// it would only cool their caches.
func markSlow(servers []*server, now time.Time) {
	var suspect *server
	prompt := 0
	for _, s := range servers {
		switch {
		case s.state == slow:
			return
		case s.state != answering:
		case s.late < 0.1:
			prompt++
		case suspect != nil:
			return
		default:
			suspect = s
		}
	}
	if suspect != nil && suspect.late > 0.5 && prompt > 0 {
		suspect.slowUntil, suspect.late = now.Add(slowFor), 0.4 // A few more late replies will do next time.
	}
}

// A retryBudget bounds the requests that go to a second server. A failed server costs a few, since new requests
// avoid it. But when all are overloaded, each request would visit most of them, and they would never recover.
type retryBudget struct {
	spent float64
	at    time.Time
}

const retryBurst, retriesPerSecond, retriesPerRequest = 256, 2, 0.05

func (b *retryBudget) earn() { b.spent = max(0, b.spent-retriesPerRequest) }

func (b *retryBudget) spend(now time.Time) bool {
	b.spent, b.at = max(0, b.spent-retriesPerSecond*now.Sub(b.at).Seconds()), now
	if b.spent+1 > retryBurst {
		return false
	}
	b.spent++
	return true
}
