package certificate

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

// sound is the evidence on a refresh of four steps, of which one is new. Every figure is at the
// very limit of what passes, so that each case below needs to move only one, and by one.
func sound() *Evidence {
	part := Part{Defined: true, HasValues: true, OnGrid: true, First: 4000, Last: 4000,
		Read: true, Shards: ShardCount{2, 2}, Lacking: 4001, Stale: 4001}
	return &Evidence{
		Source: Summary, Asked: 64_000, MaxStaleness: time.Minute, Accepted: Bound{Relative, 0.01, 0.9},
		Rosters: ShardCount{1, 1}, Watermark: 4000,
		Steps: 4, ReadSteps: 1, Cached: Cached{Steps: 3, Last: 3000, Revisions: ShardCount{1, 1}, FirstRevised: 3001},
		Parts: []Part{part, part}, Bound: Bound{Relative, 0.01, 0.9},
		Delivery: Delivery{Requested: Run{1000, 9000}, Every: 1000, Noted: true, Valued: Run{1000, 4000}, LeftOut: Run{2000, 3000}, Listed: Run{2000, 3000}},
	}
}

// outcome is like "plan !labels complete -> unplanned, for good: the query ...".
func outcome(e *Evidence) string {
	checks, failure := e.Verify(nil)
	var words []string
	for _, c := range checks {
		if c.OK {
			words = append(words, c.Name)
		} else if c.Detail != "" {
			words = append(words, "!"+c.Name)
		}
	}
	text := strings.Join(words, " ")
	if failure != nil {
		text += fmt.Sprintf(" -> %s%s: %s", failure.Reason, map[bool]string{true: " for good"}[failure.Final], failure.Message)
	}
	return text
}

func TestEachFlawFailsItsCheck(t *testing.T) {
	const before = "plan labels range complete fresh sequence accuracy"
	const all = before + " steps"
	f := func(change func(*Evidence, *Part), checks, refused string) {
		t.Helper()
		e := sound()
		change(e, &e.Parts[1])
		if got := outcome(e); refused == "" && got != checks || refused != "" && !strings.HasPrefix(got, checks+" -> "+refused) {
			t.Errorf("got  %s\nwant %s -> %s", got, checks, refused)
		}
	}
	but := func(names ...string) string {
		text := before
		for _, name := range names {
			text = strings.Replace(text, name, "!"+name, 1)
		}
		return text
	}
	const unproven = "unavailable: this server has no evidence that "
	f(func(*Evidence, *Part) {}, all, "")

	f(func(e *Evidence, _ *Part) { e.Unplannable = errors.New("why") }, but("plan"), "unplanned for good: summaries cannot answer this query: why")
	f(func(e *Evidence, _ *Part) { e.Parts = nil }, "!plan complete fresh accuracy", unproven+"the query is in the plan")
	f(func(e *Evidence, _ *Part) { e.Parts = e.Parts[:1] }, all, "")
	f(func(_ *Evidence, p *Part) { *p = Part{} }, "!plan complete fresh accuracy", "unplanned: the query is not in the plan")
	f(func(_ *Evidence, p *Part) { p.OverBudget = "why" }, but("plan"), "unplanned for good: the query is over the plan's budget: why")
	f(func(_ *Evidence, p *Part) { p.Dropped = true }, but("plan"), "unplanned: the plan is changing")

	f(func(e *Evidence, _ *Part) { e.Unlisted = true }, but("labels"), "unplanned: the query's long list")
	f(func(_ *Evidence, p *Part) { *p = Part{Defined: true} }, "plan !labels complete fresh accuracy", "unplanned: the query is planned, but for other")
	f(func(_ *Evidence, p *Part) { p.Unnamed = true }, but("labels"), "unplanned: the summaries do not give")

	f(func(_ *Evidence, p *Part) { p.OnGrid = false }, "plan labels !range complete fresh accuracy", "unplanned: the query is planned, but not at these times")
	f(func(e *Evidence, _ *Part) { e.Steps++ }, but("range"), unproven+"its summaries have every step")
	f(func(e *Evidence, _ *Part) { e.Steps-- }, but("range"), unproven+"its summaries have every step")
	f(func(_ *Evidence, p *Part) { p.Lacking-- }, but("range"), "unplanned: the summaries lack the step at 1970-01-01T00:00:04Z")
	f(func(_ *Evidence, p *Part) { p.Lacking, p.Shed = 0, true }, but("range"), "unplanned: the servers have no time")
	f(func(_ *Evidence, p *Part) { p.Read = false }, but("range", "sequence"), unproven+"every shard has these steps")
	f(func(_ *Evidence, p *Part) { p.Shards.Consulted-- }, but("range", "sequence"), unproven+"every shard has these steps")
	f(func(_ *Evidence, p *Part) { p.Shards.Consulted++ }, but("range", "sequence"), unproven+"every shard has these steps")
	f(func(_ *Evidence, p *Part) { p.Shards = ShardCount{} }, all, "")                    // No producer can match.
	f(func(_ *Evidence, p *Part) { p.Last, p.Lacking, p.Stale = 3999, 0, 0 }, all, "")    // A subquery has no step here.
	f(func(e *Evidence, p *Part) { e.Steps, e.ReadSteps, p.Read = 3, 0, false }, all, "") // All is cached.

	f(func(e *Evidence, _ *Part) { e.Rosters.Needed++ }, but("complete", "fresh"), unproven+"it knows every producer")
	f(func(e *Evidence, _ *Part) { e.Rosters = ShardCount{} }, but("complete", "fresh"), unproven+"it knows every producer")
	f(func(e *Evidence, _ *Part) { e.Blank = true }, but("complete"), "incomplete: every group is withheld")
	f(func(_ *Evidence, p *Part) { p.Failed = true }, but("complete"), "incomplete for good: the query fails")

	f(func(e *Evidence, _ *Part) { e.Asked++ }, but("fresh"), "stale: the data is complete only up to 1970-01-01T00:00:04Z")
	f(func(e *Evidence, _ *Part) { e.Asked += 1e6 }, but("fresh"), "stale: the data is complete only up to 1970-01-01T00:00:04Z, which is 1060.0s behind")

	f(func(e *Evidence, _ *Part) { e.Cached.FirstRevised-- }, but("sequence"), unproven+"its cached points are unrevised")
	f(func(e *Evidence, _ *Part) { e.Steps, e.Cached.Steps, e.Cached.Revisions = 2, 1, ShardCount{} }, but("sequence"), unproven+"its cached points are unrevised")
	f(func(e *Evidence, _ *Part) { e.Steps, e.Cached = 1, Cached{} }, all, "")
	f(func(_ *Evidence, p *Part) { p.Stale-- }, but("sequence"), "unavailable: the summaries are being repaired")
	f(func(e *Evidence, p *Part) { e.Pinned, p.Stale = true, 4000 }, but("sequence"), "cut_expired for good")

	f(func(e *Evidence, _ *Part) { e.Bound, e.Accepted = NoError, Bound{} }, all, "")
	if NoError != (Bound{None, 0, 1}) {
		t.Errorf("no error is %v", NoError)
	}
	f(func(e *Evidence, _ *Part) { e.Bound = Bound{} }, but("accuracy"), unproven+"the answer is accurate")
	f(func(e *Evidence, _ *Part) { e.Inexact, e.Bound.Bound = "why", 1 }, but("accuracy"), "accuracy for good: why;")
	f(func(e *Evidence, _ *Part) { e.Bound.Bound = math.NaN() }, but("accuracy"), "accuracy for good: a sketch's interval includes")
	f(func(e *Evidence, _ *Part) { e.Bound.Bound = math.Inf(1) }, but("accuracy"), "accuracy for good: a sketch's interval includes")
	f(func(e *Evidence, _ *Part) { e.Bound.Bound = math.Inf(-1) }, but("accuracy"), "accuracy for good: a sketch's interval includes")
	f(func(e *Evidence, _ *Part) { e.Bound.Kind = Rank }, but("accuracy"), "accuracy for good: the sketch bounds the rank error")
	f(func(e *Evidence, _ *Part) { e.Accepted.Kind = Rank }, but("accuracy"), "accuracy for good: the sketch bounds the relative error")
	f(func(e *Evidence, _ *Part) { e.Bound.Bound += 1e-9 }, but("accuracy"), "accuracy for good: the sketch's error may be")
	f(func(e *Evidence, _ *Part) { e.Bound.Confidence -= 1e-9 }, but("accuracy"), "accuracy for good: the sketch's bound holds with")

	const gap = before + " !steps"
	f(func(e *Evidence, _ *Part) { e.Delivery = Delivery{} }, gap, unproven+"every step was evaluated")
	f(func(e *Evidence, _ *Part) { e.Delivery = Delivery{Pending: true} }, before, "")
	f(func(e *Evidence, _ *Part) { e.Delivery.Unmerged++ }, gap, unproven+"every step was evaluated")
	f(func(e *Evidence, _ *Part) { e.Delivery.LeftOut.First-- }, gap, unproven+"all that it has left out is listed")
	f(func(e *Evidence, _ *Part) { e.Delivery.Listed = NoSteps }, gap, unproven+"all that it has left out is listed")
	f(func(e *Evidence, _ *Part) { e.Delivery.Valued.First++ }, gap, unproven+"the step at 1970-01-01T00:00:01Z has its values")
	f(func(e *Evidence, _ *Part) { e.Delivery.Valued.Last-- }, gap, unproven+"the step at 1970-01-01T00:00:04Z has its values")
	f(func(e *Evidence, _ *Part) {
		e.Delivery.Valued.Last, e.Delivery.Wholly = 2000, []Run{{4000, 4000}, {3000, 3000}}
	}, all, "")
	f(func(e *Evidence, _ *Part) { e.Delivery.Valued.Last, e.Delivery.Wholly = 2000, []Run{{4000, 4000}} }, gap, unproven+"the step at 1970-01-01T00:00:03Z")
	f(func(e *Evidence, _ *Part) { e.Delivery.Every, e.Delivery.Valued = 0, Run{4000, 4000} }, all, "") // An instant has moved back to the watermark.
	f(func(e *Evidence, _ *Part) { e.Delivery.Every, e.Delivery.Valued = 0, Run{3999, 3999} }, gap, unproven+"the step at")

	f(func(e *Evidence, _ *Part) { e.Source = "" }, all, "") // Only an exact answer is let off any check.
	f(func(e *Evidence, _ *Part) { e.Source = Exact }, "complete fresh accuracy", "")
	f(func(e *Evidence, _ *Part) { *e = Evidence{Constant: true, Bound: NoError} }, "accuracy", "")
}

func TestEmptyEvidencePassesNothing(t *testing.T) {
	for _, source := range []Source{"", Summary, Exact} {
		checks, failure := (&Evidence{Source: source}).Verify(nil)
		for _, c := range checks {
			if c.OK {
				t.Errorf("from %q, the check %s passes", source, c.Name)
			}
		}
		if failure == nil {
			t.Errorf("from %q, nothing is refused", source)
		}
	}
}

func TestCompleteSaysWhenProducersAreMissing(t *testing.T) {
	for missing, want := range []string{"", "complete: but for the producers that are named"} {
		e, got := sound(), ""
		e.Missing = missing
		checks, _ := e.Verify(nil)
		for _, c := range checks {
			if c.Detail != "" {
				got += c.Name + ": " + c.Detail
			}
		}
		if got != want {
			t.Errorf("with %d missing: %q, want %q", missing, got, want)
		}
	}
}

func TestSentences(t *testing.T) {
	f := func(got, want string) {
		t.Helper()
		if got != want {
			t.Errorf("got  %q\nwant %q", got, want)
		}
	}
	warning := func(absent, listed, withheld int) string {
		c := Certificate{Producers: Producers{AbsentCount: absent}, WithheldCount: withheld}
		for i := range listed {
			c.Producers.Absent = append(c.Producers.Absent, Absent{ID: fmt.Sprint("h", i), State: "absent"})
		}
		return c.Warning(nil)
	}
	f(warning(0, 0, 0), "")
	f(warning(1, 1, 0), "Vouch: 1 producer is absent (h0); the certificate says which samples are missing.")
	f(warning(0, 0, 1), "Vouch: 1 group is withheld for lack of coverage; the certificate says which, and the comment `# min_coverage=0` shows what there is.")
	f(warning(30, 20, 2), "Vouch: 30 producers are absent (h0, h1, h2, h3, h4, ...), and 2 groups are withheld for lack of coverage; the certificate says which, and the comment `# min_coverage=0` shows what there is.")

	c := Certificate{Source: Summary, Watermark: Seconds(3_599_000), Error: NoError}
	f(c.Info(), "Vouch: answered from summaries, complete up to the watermark 1970-01-01T00:59:59Z.")
	c.Certified = new(false)
	f(c.Info(), "Vouch: answered from summaries, unconfirmed up to the watermark 1970-01-01T00:59:59Z.")
	c.Certified = new(true)
	c.Source, c.Error = Exact, Bound{Rank, 0.00994, 0.99}
	f(c.Info(), "Vouch: answered from exact data with a rank error of at most 0.99% (confidence 0.99), complete up to the watermark 1970-01-01T00:59:59Z.")
}
