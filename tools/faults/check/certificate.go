package check

import (
	"slices"
	"strings"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// certificate checks what an answer says of itself against what was asked.
func (c *checker) certificate(a *answer, reply record.Reply) {
	require := func(ok bool, what string) {
		if !ok {
			c.broke(Certificate, a.Sent, "%s: %s", a, what)
		}
	}
	source := a.Params.Get("source")
	require(slices.Contains([]string{"summary", "exact", "mixed"}, a.Source), "no source")
	require(source == "" || source == "auto" || source == a.Source, "not the source asked for")
	require(a.Cut != "" && a.Plan > 0, "no cut or no plan")
	require(a.Error.Bound <= a.param("max_error", 0.01) && a.Error.Confidence == 1, "more error than was allowed")
	require(a.Producers.AbsentCount == len(a.through), "not all of the absent are listed")
	require(len(reply.Infos) > 0, "no infos")
	require(len(reply.Warnings) > 0 || len(a.through)+len(a.Withheld) == 0, "absence without a warning")
	for _, check := range a.Checks {
		require(check.OK || a.Source != "summary", "from summaries, although the check "+check.Name+" failed")
	}
	if a.Repeats != 0 {
		first := c.answered[a.Repeats].Reply().Certificate.Producers
		if first.Required != a.Producers.Required || !slices.Equal(first.Absent, a.Producers.Absent) {
			c.broke(Cut, a.Sent, "%s: the producers stand at %v, not %v", a, a.Producers, first)
		}
	}

	wanted := min(gridOf(a.Query).end, a.asked.UnixMilli())
	if lag := wanted - a.watermark; lag > record.Millis(a.param("max_staleness", 60)) {
		c.broke(Fresh, a.Sent, "%s: %d ms stale", a, lag)
	}
}

// refusal requires that a query that is not answered says so, and why.
func (c *checker) refusal(q record.Query, reply record.Reply) {
	if q.Class == record.Audit {
		c.broke(Recovers, q.Sent, "question %d to %s: %d %s", q.Question, q.URL, q.Status, q.Body)
	}
	if q.Status == 0 && q.Class != record.Burst {
		return
	}
	if reply.Data != nil || reply.Error == "" || reply.ErrorType == "" || reply.Certificate == nil || reply.Certificate.Refused == "" ||
		!slices.Contains([]int{422, 429, 503}, q.Status) || q.Status == 429 && q.RetryAfter == "" {
		c.broke(Explicit, q.Sent, "question %d to %s: %d %s", q.Question, q.URL, q.Status, q.Body)
		return
	}
	if reply.Certificate.Refused == "cut_expired" && !c.mayForget(span{c.answered[q.Repeats].Sent, q.Done}) {
		c.broke(Cut, q.Sent, "question %d to %s: %s", q.Question, q.URL, reply.Error)
	}
}

// mayForget reports whether a cut may be gone by the end of its life so far. One restart is no excuse, since
// a server asks the others. It is true also if the servers ran elsewhere, where we cannot see their faults.
// A deletion is none either, since no question that is repeated reads what gets deleted.
func (c *checker) mayForget(life span) bool {
	const catchingUp = 10 * time.Second
	died, harmed := false, map[string]bool{}
	for _, e := range c.Events {
		if !strings.HasPrefix(e.Subject, "server") || e.At.After(life.to) {
			continue
		}
		died = died || e.Kind == record.Killed || e.Kind == record.DiskFull
		switch {
		case e.Kind == record.Killed || e.Kind == record.DiskFull || e.Kind == record.Started && e.At.After(life.from.Add(-catchingUp)):
			harmed[e.Subject] = true
		case e.Kind == record.Started:
			delete(harmed, e.Subject)
		}
	}
	return died && len(harmed) > 1 || !c.happened(record.Started, "server-0", time.Time{}, c.begin)
}

// named requires that nobody is counted complete who had not sent, and that what is said of the absent is true.
func (c *checker) named(a *answer) {
	c.gaps(a)
	for _, p := range a.feeders {
		through, absent := a.through[p.ID]
		acked, sent := c.newest(p, a.asked, a.returned)
		switch {
		case absent && (through < acked || through > sent):
			c.broke(Named, a.Sent, "%s: %s is absent after %d, but had sent up to %d and had acks up to %d", a, p.ID, through, sent, acked)
		case !absent && a.watermark >= c.firstUnsent(p, sent, a.returned):
			c.broke(Named, a.Sent, "%s: %s is counted complete, but had sent nothing from %d on", a, p.ID, c.firstUnsent(p, sent, a.returned))
		}
	}
}

// newest returns the timestamps of a producer's last write acknowledged by one time, and sent by another.
func (c *checker) newest(p *history, ackedBy, sentBy time.Time) (acked, sent int64) {
	for _, w := range p.writes {
		if w.ackedBy(ackedBy) {
			acked = w.t
		}
		if p.Pushes && w.sent.Before(sentBy) {
			sent = w.t
		}
	}
	if !p.Pushes {
		sent = sentBy.UnixMilli()
	}
	return acked, sent
}

// firstUnsent is a time through which a producer cannot have been complete, as of at. A collector may
// rightly promise that it has nothing more until its next scrape.
func (c *checker) firstUnsent(p *history, sent int64, at time.Time) int64 {
	if !p.Pushes && !c.happened(record.Contested, p.ID, c.begin, at) {
		for _, silence := range [][2]string{{record.Killed, record.Started}, {record.Paused, record.Resumed}} {
			if since, silent := c.since(silence[0], silence[1], p.ID, at); silent {
				sent = min(sent, since.UnixMilli())
			}
		}
	}
	return sent + workload.Interval
}
