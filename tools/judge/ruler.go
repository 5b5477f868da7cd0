package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	beaconMetric, beaconAlert = "judge_beacon", "JudgeBeacon"

	mostBeacons  = 500
	rulesInGroup = 50
	groupsInFile = 200
	pollEvery    = 250 * time.Millisecond
)

// Ruler gives a stage's rules to the target's own ruler, and watches its decisions. A nil *Ruler does nothing.
//
// Pages are timed by beacons, which are rules spread among the others. Some hosts have one more series, whose
// value is the number of Fleet.flips so far. Beacon n asks whether that of one host is over n. So it fires at a
// known step and stays firing, and no delay can hide its page.
type Ruler struct {
	st     *Stage
	files  []*ruleFile
	groups []*ruleGroup
	exprs  map[string]string // by alert name
	first  int               // the number of beacons[0]; those before are of earlier stages
	loaded Millis

	mu        sync.Mutex
	looks     []look
	beacons   []*beacon
	decisions reservoir // of the other rules, with their alerts' labels as Data
}

// A look is what one listing showed of the workload's own rules in a group.
type look struct {
	at    Millis
	rules []ruleState
}

type ruleState struct {
	expr    string
	step    Millis // its last, or when it was loaded
	overdue Millis
	ok      bool // it was listed, and healthy
}

type ruleFile struct {
	name   string
	entry  *Group       // set if it can be closed
	Groups []*ruleGroup `json:"groups"`
}

type ruleGroup struct {
	step     Millis
	lasting  bool   // it is never closed
	Name     string `json:"name"`
	Interval string `json:"interval"`
	Rules    []rule `json:"rules"`
}

type rule struct {
	Alert  string            `json:"alert"`
	Expr   string            `json:"expr"`
	Labels map[string]string `json:"labels,omitempty"`
}

type beacon struct {
	host           *Host
	every          Millis
	scrape         int    // the first in which it is true
	step           Millis // the first at which it is
	seen, activeAt Millis
}

// alert is one of /api/v1/rules, or one that is sent to an Alertmanager.
type alert struct {
	Labels             map[string]string
	ActiveAt, StartsAt time.Time
}

type listedGroup struct {
	Interval float64
	Rules    []struct {
		Name, Health, LastError string
		LastEvaluation          time.Time
		Alerts                  []alert
	}
}

type RulerReport struct {
	Rules     int    `json:"rules"`
	PageDelay Spread `json:"page_delay_ms"` // a lost page's is infinite
	Lost      int    `json:"pages_lost"`
	False     int    `json:"pages_false"`
}

// addBeacons gives the beacons' series to hosts that neither die, nor are cut off, nor are replaced.
func (r *run) addBeacons() error {
	f := r.fleet
	fam, err := f.newFamily(&Family{Name: beaconMetric, Type: "beacon", Match: map[string]string{"instance": ""}})
	if err != nil {
		return err
	}
	for _, i := range f.rand(beaconMetric).Perm(len(f.founders)) {
		h := f.founders[i]
		if len(r.beaconHosts) < mostBeacons && h.end.Load() > stays &&
			!slices.ContainsFunc(r.producers.faults[h.id], func(f *Fault) bool { return oneOf(f.Kind, "dead cutoff") }) {
			r.beaconHosts, fam.on[h.id] = append(r.beaconHosts, h), true
		}
	}
	f.families = append(f.families, fam)
	if len(r.beaconHosts) == 0 {
		return errors.New("--ruler needs a host that is never dead, cut off or replaced")
	}
	return nil
}

func newRuler(st *Stage) *Ruler {
	r := &Ruler{st: st, exprs: map[string]string{}, first: len(*st.fleet.flips.Load())}
	var lasting []*ruleGroup
	newGroup := func(entry *Group, step Millis) *ruleGroup {
		if entry != nil && !entry.Closed && !slices.ContainsFunc(st.w.Events, func(e Event) bool { return e.Do == "close" && e.Target == entry.Name }) {
			entry = nil
		}
		i := slices.IndexFunc(r.files, func(f *ruleFile) bool { return f.entry == entry && len(f.Groups) < groupsInFile })
		if i < 0 {
			i = len(r.files)
			r.files = append(r.files, &ruleFile{name: fmt.Sprintf("judge-%d.yml", i), entry: entry})
		}
		g := &ruleGroup{step: step, lasting: entry == nil, Name: fmt.Sprint("group-", len(r.groups)), Interval: step.promQL()}
		r.files[i].Groups, r.groups = append(r.files[i].Groups, g), append(r.groups, g)
		if entry == nil {
			lasting = append(lasting, g)
		}
		return g
	}
	filling := map[*Group]*ruleGroup{}
	for _, p := range st.pollers {
		if p.kind != "rule" {
			continue
		}
		if g := filling[p.group]; g == nil || len(g.Rules) == rulesInGroup {
			filling[p.group] = newGroup(p.group, max(p.refresh, p.panels[0].Step))
		}
		g, name := filling[p.group], fmt.Sprint("Rule", len(r.exprs))
		g.Rules, r.exprs[name] = append(g.Rules, rule{Alert: name, Expr: p.panels[0].Expr}), p.panels[0].Expr
	}
	if len(lasting) == 0 {
		newGroup(nil, 15_000)
	}
	rng := st.fleet.rand(beaconAlert)
	for i := range min(max(100, len(r.exprs)/20), mostBeacons) {
		g, h, n := lasting[rng.IntN(len(lasting))], st.beaconHosts[i%len(st.beaconHosts)], strconv.Itoa(r.first+i)
		expr := fmt.Sprintf("%s{instance=%q} > %s", beaconMetric, h.name(), n)
		g.Rules = slices.Insert(g.Rules, rng.IntN(len(g.Rules)+1), rule{beaconAlert, expr, map[string]string{"beacon": n}})
		r.beacons = append(r.beacons, &beacon{host: h, every: g.step})
	}
	return r
}

// load PUTs the files, and waits until each beacon has been evaluated and the plan is backfilled.
func (r *Ruler) load(ctx context.Context) error {
	if r == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Minute)
	defer cancel()
	start := time.Now()
	r.st.paged.Store(r)
	for _, file := range r.files {
		if err := r.put(ctx, file); err != nil {
			return err
		}
	}
	r.loaded = now()
	for evaluated := 0; evaluated < len(r.beacons); {
		groups, err := r.list(ctx, url.Values{"rule_name[]": {beaconAlert}})
		evaluated = 0
		for _, g := range groups {
			for _, rule := range g.Rules {
				r.hear(rule.Alerts)
				if rule.Name == beaconAlert && !rule.LastEvaluation.IsZero() {
					evaluated++
				}
			}
		}
		if !sleepUntil(ctx, time.Now().Add(pollEvery)) {
			return fmt.Errorf("only %d of %d beacons were ever evaluated: %v", evaluated, len(r.beacons), err)
		}
	}
	err := r.st.target.awaitPlan(ctx, 0)
	r.st.stats.observe("rules_ready", time.Since(start))
	return err
}

// put loads a file, emptied if its entry is closed. JSON is YAML.
func (r *Ruler) put(ctx context.Context, file *ruleFile) error {
	content := *file
	if closed, _ := r.st.closed.Load(file.entry); closed == true {
		content.Groups = []*ruleGroup{}
	}
	body, _ := json.MarshalIndent(content, "", " ")
	return r.st.target.callJSON(ctx, "PUT", "/api/v1/rules/files/"+file.name, body, nil)
}

// update is called when an entry has been opened or closed.
func (r *Ruler) update(ctx context.Context, entry *Group) (err error) {
	if r == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 4*r.st.w.Timeout.Duration())
	defer cancel()
	for _, file := range r.files {
		if file.entry == entry {
			err = errors.Join(err, r.put(ctx, file))
		}
	}
	return err
}

func (r *Ruler) list(ctx context.Context, filter url.Values) ([]listedGroup, error) {
	ctx, cancel := context.WithTimeout(ctx, r.st.w.Timeout.Duration())
	defer cancel()
	var reply struct {
		Data struct{ Groups []listedGroup }
	}
	err := r.st.target.callJSON(ctx, "GET", "/api/v1/rules?"+filter.Encode(), nil, &reply)
	return reply.Data.Groups, err
}

// arm spreads the flips evenly over the measured phase, less the time that the last needs to reach a step.
func (r *Ruler) arm() {
	st, f := r.st, r.st.fleet
	slowest := slices.MaxFunc(r.beacons, func(a, b *beacon) int { return cmp.Compare(a.every, b.every) }).every
	flips, over := slices.Clone(*f.flips.Load()), max(st.w.Duration/2, st.w.Duration-f.interval-slowest)
	for i, b := range r.beacons {
		flip := st.zero + 100 + over*Millis(i)/Millis(len(r.beacons)) // No sample that has been made may change.
		flips, b.scrape = append(flips, flip), f.dueBy(b.host, flip-1)
		b.step = (f.timeOf(b.host, b.scrape) + b.every - 1).floor(b.every)
	}
	f.flips.Store(&flips)
}

// watch polls until the measured phase is over and every beacon has paged, or has had twice the timeout to.
// Then it takes the rules away.
func (r *Ruler) watch(ctx context.Context) {
	st := r.st
	var wg sync.WaitGroup
	for n := 0; sleepUntil(ctx, time.Now().Add(pollEvery)) && (now() < st.until || r.awaited()); n++ {
		if n%4 == 0 && st.zero <= now() && now() < st.until {
			wg.Go(func() { r.sample(ctx) })
		}
		if st.o.Alertmanager != "" {
			continue
		}
		wg.Go(func() {
			groups, _ := r.list(ctx, url.Values{"rule_name[]": {beaconAlert}})
			for _, g := range groups {
				for _, rule := range g.Rules {
					r.hear(rule.Alerts)
				}
			}
		})
	}
	wg.Wait()
	ctx, cancel := context.WithTimeout(ctx, 4*st.w.Timeout.Duration())
	defer cancel()
	for _, file := range r.files {
		if err := st.target.callJSON(ctx, "DELETE", "/api/v1/rules/files/"+file.name, nil, nil); err != nil {
			logOnce("rule file that stays loaded", err.Error())
		}
	}
}

func (r *Ruler) awaited() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.beacons, func(b *beacon) bool { return b.seen == 0 && now() < max(b.step, r.st.until)+2*r.st.w.Timeout })
}

// hear notes the first page of each beacon.
func (r *Ruler) hear(alerts []alert) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range alerts {
		n, err := strconv.Atoi(a.Labels["beacon"])
		if n -= r.first; err == nil && a.Labels["alertname"] == beaconAlert && 0 <= n && n < len(r.beacons) && r.beacons[n].seen == 0 {
			r.beacons[n].seen, r.beacons[n].activeAt = now(), Millis(cmp.Or(a.ActiveAt, a.StartsAt).UnixMilli())
		}
	}
}

// serveAlertmanager takes notifications as an Alertmanager does.
func (r *run) serveAlertmanager() (stop func() error, err error) {
	listener, err := net.Listen("tcp", r.o.Alertmanager)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var alerts []alert
		body, _ := io.ReadAll(req.Body)
		if ruler := r.paged.Load(); ruler != nil && bytes.Contains(body, []byte(beaconAlert)) && json.Unmarshal(body, &alerts) == nil {
			ruler.hear(alerts)
		}
		io.WriteString(w, "[]")
	})}
	go server.Serve(listener)
	return server.Close, nil
}

// sample looks at the workload's own rules in one group, which cost far more than beacons do: at how long each
// one's next step has been due, and at what it last decided.
func (r *Ruler) sample(ctx context.Context) {
	stats, sent, asked := r.st.stats, time.Now(), r.groups[rand.IntN(len(r.groups))]
	groups, err := r.list(ctx, url.Values{"rule_group[]": {asked.Name}})
	if err != nil {
		stats.count("rule_listings", "failed")
		return
	}
	stats.count("rule_listings", "answered")
	r.addLook(asked, groups, Millis(sent.UnixMilli()))
	for _, g := range groups {
		for _, rule := range g.Rules {
			step := Millis(rule.LastEvaluation.UnixMilli())
			a := &Answer{Query: Query{Kind: "rule", Expr: r.exprs[rule.Name], Start: step, End: step}, Sent: sent, Done: time.Now()}
			if a.Expr == "" {
				continue
			}
			stats.record("rule_overdue_ms", min(max(0, float64(sent.UnixMilli()-int64(step))-1000*g.Interval), infinite))
			stats.count("rule_health", rule.Health)
			if rule.Health != "ok" {
				logOnce("rule whose health is "+rule.Health, a.Expr+": "+rule.LastError)
				continue
			}
			a.Data, _ = json.Marshal(rule.Alerts)
			r.mu.Lock()
			r.decisions.offer(a, r.st.o.Check)
			r.mu.Unlock()
		}
	}
}

func (r *Ruler) addLook(asked *ruleGroup, listed []listedGroup, at Millis) {
	l := look{at: at}
	for _, own := range asked.Rules {
		s := ruleState{expr: own.Expr, step: r.loaded}
		for _, g := range listed {
			for _, rule := range g.Rules {
				if rule.Name == own.Alert && !rule.LastEvaluation.IsZero() {
					s.step, s.ok = Millis(rule.LastEvaluation.UnixMilli()), rule.Health == "ok"
				}
			}
		}
		s.overdue = at - s.step - asked.step
		if own.Alert != beaconAlert {
			s.ok = s.ok || at <= r.loaded+asked.step+r.st.farBehind() // It may not have had its turn.
			l.rules = append(l.rules, s)
		}
	}
	if asked.lasting && len(l.rules) > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.looks = append(r.looks, l)
	}
}

// neglect ties beacon i to one of the workload's own rules, from the look nearest to its step, so that deciding
// only the beacons gains nothing. It is how long that rule was overdue, if far behind, and infinite if it was
// missing or failing with no fault to explain it.
func (r *Ruler) neglect(i int, step Millis) float64 {
	st, f := r.st, r.st.fleet
	if len(r.looks) == 0 {
		if slices.ContainsFunc(r.groups, func(g *ruleGroup) bool {
			return g.lasting && slices.ContainsFunc(g.Rules, func(own rule) bool { return own.Alert != beaconAlert })
		}) {
			return infinite
		}
		return 0
	}
	l := slices.MinFunc(r.looks, func(a, b look) int { return cmp.Compare(max(a.at-step, step-a.at), max(b.at-step, step-b.at)) })
	s := l.rules[mix(f.seed, uint64(i))%uint64(len(l.rules))]
	if !s.ok && !slices.ContainsFunc(st.w.Events, func(e Event) bool {
		if e.At+e.For >= st.w.Duration {
			e.For = 0 // One that is for good ends as it begins.
		}
		return oneOf(e.Do, "kill pause wipe") && st.zero+e.At <= l.at && l.at <= st.zero+e.At+e.For+grace
	}) {
		// A step is decided at some time between itself and the look.
		q, operands, why := Query{Start: s.step, End: s.step}, f.operands(s.expr, st.until), nobodyMissing
		for t := max(s.step, l.at-grace); t < l.at+1000 && why >= notTaken; t += 1000 {
			why = f.causeOf(refusal{nil, q, t.Time(), t.Time()}, operands, nil)
		}
		if why >= notTaken {
			st.stats.note(&Answer{Query: Query{Expr: s.expr, Start: s.step, End: s.step}, Sent: l.at.Time()}, Verdict{Name: "rule missing or failing"})
			return infinite
		}
	}
	if s.overdue > st.farBehind() {
		return min(float64(s.overdue), infinite)
	}
	return 0
}

// report times each page from its step, or from when the workload let the samples for that step go.
func (r *Ruler) report() *RulerReport {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	st, report := r.st, &RulerReport{Rules: len(r.exprs)}
	var delays []float64
	for i, b := range r.beacons {
		due := max(b.step, b.host.heldUntil(b.step))
		outcome, delay := "for its step", float64(max(0, b.seen-due))
		switch {
		case b.seen == 0 && due > max(b.step, st.until):
			st.stats.count("pages", "held back by the workload")
			continue
		case b.seen == 0:
			outcome, delay = "lost", infinite
			report.Lost++
		case b.activeAt < st.fleet.timeOf(b.host, b.scrape) || b.host.sentBy((b.seen+1).Time()) <= b.scrape:
			outcome = "false"
			report.False++
			st.stats.note(&Answer{Query: Query{Expr: fmt.Sprint("beacon ", r.first+i), Start: b.activeAt, End: b.activeAt}, Sent: b.seen.Time()},
				wrong("false page", "it is true only from the sample of %s", st.fleet.timeOf(b.host, b.scrape)))
		case b.activeAt >= b.step+b.every:
			outcome = "for a later step"
		}
		if neglect := r.neglect(i, b.step); neglect > delay && outcome != "false" {
			outcome, delay = "ahead of the workload's rules", neglect
		}
		delays = append(delays, delay)
		st.stats.count("pages", outcome)
		st.stats.record("page_delay_ms", delay)
		st.timeline.addPage(min(b.step, st.until-1), delay)
	}
	report.PageDelay = spreadOf(delays)
	return report
}

// check holds the sampled decisions against the oracle.
func (r *Ruler) check(ctx context.Context, budget time.Duration) {
	if r == nil {
		return
	}
	deadline := time.Now().Add(budget)
	parallel(len(r.decisions.kept), runtime.GOMAXPROCS(0), func(i int) {
		a := r.decisions.kept[i]
		if time.Now().Before(deadline) && ctx.Err() == nil {
			v := r.st.fleet.checkDecision(a)
			r.st.stats.count("checked_decisions", v.Name)
			r.st.stats.note(a, v)
		}
	})
}

// checkDecision compares a rule's alerts with its expression's series at its last step. With producers missing
// an alert may keep its state, so it judges only a step before which, for a minute, none was ever late or new.
func (f *Fleet) checkDecision(a *Answer) Verdict {
	if a.End.Time().After(a.Done) {
		return wrong("malformed", "the rule's last step is in the future")
	}
	s, err := f.scope(a.Query)
	if err != nil {
		return unchecked(err)
	}
	prompt, calm := min(8000, 3*f.interval), min(60_000, 10*f.interval)
	for _, h := range s.hosts {
		from, to := f.dueBy(h, a.End-calm), f.dueBy(h, a.End)
		disturbed := f.scrapedBy(h, a.End) < to || slices.ContainsFunc(f.families, func(fam *family) bool {
			return slices.ContainsFunc(f.spans(h, fam, from, to), func(sp span) bool { return sp.born >= max(1, from) }) &&
				(h.first >= max(1, from) || h.feeds != nil)
		})
		for k := from; k < to && !disturbed; k++ {
			disturbed = h.ackedBy((f.timeOf(h, k) + prompt).Time()) <= k
		}
		if disturbed {
			return Verdict{Name: "undecided (producers late or new)", Detail: h.name()}
		}
	}
	var alerts []alert
	if err := json.Unmarshal(a.Data, &alerts); err != nil {
		return unchecked(err)
	}
	plain := func(l labels.Labels) string {
		return labels.NewBuilder(l).Del("__name__", "alertname").Labels().String()
	}
	var v Verdict
	for _, exact := range []bool{false, true} {
		q, db := a.Query, f.storage(everything)
		if exact {
			if q, db, err = withExactSums(q, db); err != nil {
				return unchecked(err)
			}
		}
		truth, err := evaluate(q, db)
		if err != nil {
			return unchecked(err)
		}
		due := map[string]bool{}
		for _, l := range truth.labels {
			due[plain(l)] = true
		}
		v = Verdict{Name: right}
		for _, alert := range alerts {
			key := plain(labels.FromMap(alert.Labels))
			if !due[key] {
				v = wrong("false alert", "%s fires", key)
			}
			delete(due, key)
		}
		switch {
		case len(due) == 0 && v.Name == right:
			return v
		case strings.Contains(a.Expr, "topk") || strings.Contains(a.Expr, "bottomk"):
			return Verdict{Name: "undecided (ties)"}
		case len(due) > 0:
			v = wrong("missed alert", "%s does not fire", slices.Min(slices.Collect(maps.Keys(due))))
		}
	}
	return v
}
