// Package check holds a record to the promises in docs/guarantees.md. It first works out which samples
// were saved and when, and then has Prometheus's own engine say what each answer should have been.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// A Check is one way in which a promise can be seen broken. tools/faults/README.md has the same names.
type Check string

// The checks.
const (
	Saved       Check = "saved"
	Verdicts    Check = "verdicts"
	Certificate Check = "certificate"
	Values      Check = "values"
	Fresh       Check = "fresh"
	Named       Check = "named"
	Produced    Check = "produced"
	Withheld    Check = "withheld"
	Cut         Check = "cut"
	Plans       Check = "plans"
	Explicit    Check = "explicit"
	Outage      Check = "outage"
	Everywhere  Check = "everywhere"
	Speed       Check = "speed"
	Summaries   Check = "summaries"
	Blameless   Check = "blameless"
	Recovers    Check = "recovers"
	Survives    Check = "survives"
)

// A Report is what was measured, and every sighting of a broken promise.
type Report struct {
	Figures []string
	Broken  map[Check][]string
}

func (r Report) String() string {
	var b strings.Builder
	for _, figure := range r.Figures {
		fmt.Fprintf(&b, "    %s\n", figure)
	}
	for _, check := range slices.Sorted(maps.Keys(r.Broken)) {
		sightings := r.Broken[check]
		fmt.Fprintf(&b, "    BROKEN %s: %d times\n", check, len(sightings))
		for _, i := range slices.Compact([]int{0, len(sightings) / 2, len(sightings) - 1}) {
			fmt.Fprintf(&b, "        %.700s\n", sightings[i])
		}
	}
	return b.String()
}

type checker struct {
	*record.Record
	Report
	begin, end time.Time
	producers  map[string]*history
	late       []*write               // in the order they were sent, which was one at a time
	answered   map[int64]record.Query // by question
	store      store
}

// Run checks a record.
func Run(r *record.Record) Report {
	c := &checker{
		Record: r, Report: Report{Broken: map[Check][]string{}},
		producers: map[string]*history{}, answered: map[int64]record.Query{}, store: store{},
	}
	slices.SortStableFunc(r.Queries, func(a, b record.Query) int { return a.Sent.Compare(b.Sent) })
	slices.SortStableFunc(r.Pushes, func(a, b record.Push) int { return a.Sent.Compare(b.Sent) })
	slices.SortStableFunc(r.BulkPushes, func(a, b record.BulkPush) int { return a.Sent.Compare(b.Sent) })
	slices.SortFunc(r.Scrapes, func(a, b record.Scrape) int { return cmp.Compare(a.N, b.N) })
	for _, p := range r.Header.Fleet {
		c.producers[p.ID] = &history{Producer: p, named: map[int64]time.Time{}}
	}
	for _, q := range r.Queries {
		if q.OK() {
			c.answered[q.Question] = q
		}
	}
	c.events()
	c.pushes()
	if c.dumps() {
		c.answers()
		c.restored()
		c.senders()
	}
	c.bulk()
	c.plans()
	c.probes()
	c.progress()
	c.everywhere()
	c.speed()
	return c.Report
}

func (c *checker) broke(check Check, at time.Time, format string, args ...any) {
	c.Broken[check] = append(c.Broken[check], at.Format("15:04:05.000 ")+fmt.Sprintf(format, args...))
}

func (c *checker) figure(format string, args ...any) {
	c.Figures = append(c.Figures, fmt.Sprintf(format, args...))
}

// maxMemory is a process's share of the 10 GiB in which three servers and a gateway must fit.
const maxMemory = 10 << 30 / 4

func (c *checker) events() {
	var largest record.Event
	for _, e := range c.Events {
		switch e.Kind {
		case record.Begin:
			c.begin = e.At
		case record.End:
			c.end = e.At
		case record.Unsettled:
			c.broke(Recovers, e.At, "%s", e.Detail)
		case record.Recovered:
			c.figure("recovered under load in %s", e.Detail)
		case record.Misjudged:
			c.broke(Produced, e.At, "%s", e.Detail)
		case record.Tallied:
			c.figure("of the troubled producers: %s", e.Detail)
		case record.Crashed:
			c.broke(Survives, e.At, "%s: %s", e.Subject, e.Detail)
		case record.Memory:
			if e.Bytes > largest.Bytes {
				largest = e
			}
			if e.Bytes > maxMemory {
				c.broke(Survives, e.At, "%s took %d MiB", e.Subject, e.Bytes>>20)
			}
		}
	}
	c.figure("peak memory: %d MiB, by %s", largest.Bytes>>20, largest.Subject)
}

// happened reports whether something of a kind befell a process between two times.
func (c *checker) happened(kind, subject string, from, to time.Time) bool {
	return slices.ContainsFunc(c.Events, func(e record.Event) bool {
		return e.Kind == kind && e.Subject == subject && !e.At.Before(from) && !e.At.After(to)
	})
}

// since returns when something of a kind befell a process, if nothing of the kind until has since.
func (c *checker) since(kind, until, subject string, at time.Time) (when time.Time, ok bool) {
	for _, e := range c.Events {
		if e.Subject == subject && e.At.Before(at) && (e.Kind == kind || e.Kind == until) {
			when, ok = e.At, e.Kind == kind
		}
	}
	return when, ok
}

const interval = workload.Interval * time.Millisecond
