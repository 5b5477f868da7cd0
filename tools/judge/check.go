package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"
)

// reservoir keeps a uniform sample of the answers it is offered.
type reservoir struct {
	seen int
	kept []*Answer
}

func (r *reservoir) offer(a *Answer, size int) {
	r.seen++
	if len(r.kept) < size {
		r.kept = append(r.kept, a)
	} else if i := rand.IntN(r.seen); i < size {
		r.kept[i] = a
	}
}

// Sampler keeps answers to check: a uniform sample, to give unbiased shares, and a sample for each
// template, from which the suspects are picked.
type Sampler struct {
	size       int
	mu         sync.Mutex
	uniform    reservoir
	byTemplate map[string]*reservoir
}

func (s *Sampler) offer(a *Answer) {
	key := a.Template
	if c := a.Certificate; c != nil { // Keep the rare kinds of answer apart, so that some survive.
		key = fmt.Sprint(key, c.Source, c.Producers.AbsentCount > 0, c.WithheldCount > 0)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byTemplate[key] == nil {
		s.byTemplate[key] = &reservoir{}
	}
	s.uniform.offer(a, s.size)
	s.byTemplate[key].offer(a, min(s.size, 50))
}

// suspects takes from each template in turn the answer nearest to trouble: to an event, or to a
// late or replayed request from one of its producers.
func (r *run) suspects(s *Sampler) (picked []*Answer) {
	var lists [][]*Answer
	for _, sample := range s.byTemplate {
		lists = append(lists, slices.DeleteFunc(sample.kept, func(a *Answer) bool { return slices.Contains(s.uniform.kept, a) }))
	}
	parallel(len(lists), runtime.GOMAXPROCS(0), func(i int) {
		score := map[*Answer]float64{}
		for _, a := range lists[i] {
			t, troubled := Millis(a.Sent.UnixMilli()), 0.0
			sc, _ := r.fleet.scope(a.Query)
			for _, h := range sc.hosts {
				first, _ := slices.BinarySearch(h.troubles, t-30_000)
				if h.ackedBy(a.Sent) < r.fleet.dueBy(h, a.End) || first < len(h.troubles) && h.troubles[first] <= t {
					troubled++
				}
			}
			score[a] = rand.Float64() + min(troubled, 0.5) + troubled/float64(len(sc.hosts)+1)
			if slices.ContainsFunc(r.eventful, func(e [2]Millis) bool { return e[0] <= t && t <= e[1] }) {
				score[a]++
			}
		}
		slices.SortFunc(lists[i], func(a, b *Answer) int { return cmp.Compare(score[b], score[a]) })
	})
	for round := range 50 {
		for _, list := range lists {
			if round < len(list) && len(picked) < s.size {
				picked = append(picked, list[round])
			}
		}
	}
	return picked
}

// check judges a stage's sampled answers, alternating between the two samples until time is up.
func (r *run) check(ctx context.Context, st *Stage, budget time.Duration) {
	deadline := time.Now().Add(budget)
	uniform, suspects := st.sampler.uniform.kept, r.suspects(st.sampler)
	rand.Shuffle(len(uniform), func(i, j int) { uniform[i], uniform[j] = uniform[j], uniform[i] })
	parallel(2*max(len(uniform), len(suspects)), runtime.GOMAXPROCS(0), func(i int) {
		table, list := "checked_uniform", uniform
		if i%2 == 1 {
			table, list = "checked_suspects", suspects
		}
		if i/2 >= len(list) || time.Now().After(deadline) || ctx.Err() != nil {
			return
		}
		a := list[i/2]
		v := r.judge(ctx, a)
		st.stats.count(table, v.Name)
		st.stats.note(a, v)
		if v.isWrong() && r.o.KeepWrong != "" {
			keep(r.o.KeepWrong, i, a, v)
		}
		if i%2 == 0 {
			st.stats.count(table+"_"+a.Kind, v.Name)
		}
		if i%2 == 0 && len(v.diffs) > 0 {
			worst := slices.MaxFunc(v.diffs, func(a, b difference) int { return cmp.Compare(a.size(), b.size()) })
			st.stats.record("deviation: "+v.Name, worst.size())
		}
	})
}

// keep saves a wrong answer whole, so that it can be studied after the run.
func keep(dir string, n int, a *Answer, v Verdict) {
	text, err := json.Marshal(map[string]any{"verdict": v.Name, "detail": v.Detail, "query": a.Query.Expr,
		"start": a.Start.String(), "end": a.End.String(), "step": a.Step.String(), "sent": a.Sent, "reply": a.Reply})
	if err == nil {
		err = os.MkdirAll(dir, 0o755)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, fmt.Sprintf("%d-%d.json", a.Sent.UnixMilli(), n)), text, 0o644)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "cannot keep a wrong answer:", err)
	}
}

func (r *run) judge(ctx context.Context, a *Answer) Verdict {
	if a.Certificate != nil {
		return r.fleet.checkCertified(a)
	}
	check := r.checkPeer
	if r.o.Recorded && a.Kind != "adhoc" {
		check = r.checkRecorded
	}
	v, err := check(ctx, a)
	if err != nil {
		return unchecked(err)
	}
	if len(v.diffs) > 0 {
		v.Detail = fmt.Sprintf("%d points differ, first: %s", len(v.diffs), v.diffs[0])
	}
	if v.Name == partial && len(a.Warnings) > 0 {
		v.Name = "partial, with a warning"
	}
	return v
}

// Audit compares, for one series a host, the samples that the target holds at the end with those
// that it acknowledged.
type Audit struct {
	Query        string `json:"query"`
	Acknowledged int    `json:"acknowledged"`
	Lost         int    `json:"lost"`
	Duplicated   int    `json:"duplicated"`
	Failure      string `json:"failure,omitempty"`
}

// audit runs after the drain, so every live host's scrapes up to t should be there. It makes do with
// a watermark a little before t, if that is after the last event.
func (r *run) audit(ctx context.Context, t Millis) (audit Audit) {
	f := r.fleet
	i := slices.IndexFunc(f.families, func(fam *family) bool { return fam.Churn.Every == 0 && fam.Match == nil })
	if i < 0 {
		return Audit{Failure: "no family is on every host without churn"}
	}
	selector := ""
	for _, s := range f.families[i].streams[0].series[0] {
		if s.from < 0 {
			selector += fmt.Sprintf("%s=%q,", s.name, s.fixed)
		}
	}
	audit.Query = fmt.Sprintf("sum by (instance) (count_over_time({%s}[%ds]))", selector, (t-f.epoch)/1000+60)
	q := Query{Kind: "audit", Expr: audit.Query, Start: t, End: t, Params: map[string]string{"nocache": "1", "min_coverage": "0"}}
	enough := t - 15_000
	for _, e := range r.eventful {
		enough = max(enough, min(t, e[0]))
	}
	var a *Answer
	for deadline := time.Now().Add(90 * time.Second); ; {
		a = r.target.ask(ctx, q, 4*r.w.Timeout)
		if a.Failure == "" && (a.Certificate == nil || fromSeconds(a.Certificate.Watermark) >= enough) {
			break
		}
		if time.Now().After(deadline) || !sleepUntil(ctx, time.Now().Add(time.Second)) {
			audit.Failure = cmp.Or(a.Failure, "the watermark did not reach the end of the run")
			return audit
		}
	}
	if a.Certificate != nil {
		t = min(t, fromSeconds(a.Certificate.Watermark))
	}
	got, err := decode(a.Data)
	if err != nil {
		audit.Failure = err.Error()
		return audit
	}
	for _, h := range f.hosts {
		held := int(got.values[point{fmt.Sprintf("{instance=%q}", h.name()), t}])
		acked := min(h.ackedBy(a.Sent), f.scrapedBy(h, t))
		audit.Acknowledged += acked
		audit.Lost += max(0, acked-held)
		audit.Duplicated += max(0, held-min(h.sentBy(a.Done), f.scrapedBy(h, t)))
	}
	return audit
}

func merged(params ...map[string]string) map[string]string {
	all := map[string]string{}
	for _, p := range params {
		maps.Copy(all, p)
	}
	return all
}
