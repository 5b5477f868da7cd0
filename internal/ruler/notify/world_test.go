package notify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const (
	oneRule         = "groups: [{name: g, interval: 1s, rules: [{alert: A, expr: x}]}]"
	oneAlertmanager = "alerting: {alertmanagers: [{static_configs: [{targets: [am]}]}]}"
)

// A world is servers with one ledger, and Alertmanagers, in simulated time. Each second the servers send heartbeats, and decide the rules.
type world struct {
	t        *testing.T
	began    time.Time
	alerting string                   // the configuration with which servers start
	labels   map[string]labels.Labels // that the rules give each host

	mu      sync.Mutex // guards the rest, and the fields of servers and receivers
	ledger  *alert.Ledger
	servers map[string]*server
	ams     map[string]*receiver
	firing  func(second int) []string // the hosts for which the rules are true at a step
	stalled bool                      // no step is decided
}

func inWorld(t *testing.T, story func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, began: time.Now(), alerting: oneAlertmanager, ledger: alert.NewLedger(), servers: map[string]*server{}, ams: map[string]*receiver{}, firing: during()}
		defer func() {
			for name := range w.servers {
				w.kill(name)
			}
		}()
		w.load("f", oneRule)
		story(w)
	})
}

// during makes the rules true for the host h from each even argument up to the next.
func during(seconds ...int) func(int) []string {
	return func(second int) []string {
		if i, _ := slices.BinarySearch(seconds, second+1); i%2 == 1 {
			return []string{"h"}
		}
		return nil
	}
}

func (w *world) change(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) second(t time.Time) int { return int(t.Sub(w.began) / time.Second) }

func (w *world) apply(r alert.Record) {
	w.change(func() { w.ledger.Apply(w.ledger.Position+1, time.Now().UnixMilli(), &r) })
}

func (w *world) load(name, rules string) {
	w.apply(alert.Record{Edit: &alert.Edit{Basis: w.ledger.Edited(), Put: map[string]rule.File{name: must(rule.Parse([]byte(rules)))}}})
}

// until runs the world to a second, and lets the posts of that second arrive.
func (w *world) until(second int) {
	for w.second(time.Now()) < second {
		time.Sleep(time.Until(w.began.Add(time.Duration(w.second(time.Now())+1) * time.Second)))
		for _, name := range slices.Sorted(maps.Keys(w.servers)) {
			if s := w.servers[name]; s.stale == nil && !s.unready {
				heartbeat := alert.Record{Server: name, Able: true, Members: []string{"a", "b", "c"}}
				s.Report(&heartbeat)
				w.apply(heartbeat)
			}
		}
		if !w.stalled {
			w.apply(alert.Record{Decisions: w.decide()})
		}
		for _, s := range w.servers {
			s.Wake()
		}
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
	}
}

func (w *world) decide() (all []alert.Decision) {
	for id, s := range w.ledger.States {
		for step := s.Last + 1000; step <= time.Now().UnixMilli(); step += 1000 {
			d := alert.Decision{Rule: id, After: step - 1000, Step: step, Evidence: &alert.Evidence{Step: step, Watermark: float64(step / 1000)}}
			for _, host := range w.firing(w.second(time.UnixMilli(step))) {
				l := labels.FromStrings("alertname", "A", "instance", host)
				all := labels.NewBuilder(w.labels[host]).Set("alertname", "A").Set("instance", host).Labels()
				d.True = append(d.True, alert.Instance{Series: l, Labels: all, Annotations: labels.FromStrings("a", "b")})
			}
			all = append(all, d)
		}
	}
	return all
}

type server struct {
	*Notifier
	w    *world
	stop func()

	way     way           // to every Alertmanager
	stale   *alert.Ledger // if it is cut off from the log
	unready bool
}

// A way says what becomes of a post.
type way struct {
	refused bool
	opensAt time.Time // a post hangs until then, unless it is given up
	takes   time.Duration
}

func (w *world) start(name string, options ...func(*Config)) *server {
	s := &server{w: w}
	cfg := Config{Name: name, Server: s, Logger: quiet}
	for _, option := range options {
		option(&cfg)
	}
	s.Notifier = New(cfg)
	s.connect = func(*config.AlertmanagerConfig) (*http.Client, error) { return &http.Client{Transport: s}, nil }
	s.Configure(must(config.Load(w.alerting, quiet)))
	w.apply(alert.Record{Server: name, Notifies: true})
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	s.stop = func() { cancel(); running.Wait() }
	w.servers[name] = s
	return s
}

func plain(c *Config) { c.Plain = true }

func (w *world) kill(name string) {
	w.servers[name].stop()
	delete(w.servers, name)
}

func (s *server) setWay(to way) { s.w.change(func() { s.way = to }) }

func (s *server) cutOff() { s.w.change(func() { s.stale = s.w.ledger.Clone() }) }

func (s *server) ReadLedger(read func(*alert.Ledger, int64)) {
	s.w.change(func() {
		if s.stale != nil {
			read(s.stale, time.Now().UnixMilli())
		} else if !s.unready {
			read(s.w.ledger, time.Now().UnixMilli())
		}
	})
}

func (s *server) Unconfirmed() (behind time.Duration, current bool) {
	s.w.change(func() {
		if s.stale != nil {
			behind = time.Since(time.UnixMilli(s.stale.Now))
		}
	})
	return behind, behind < alert.Silence*time.Millisecond
}

func (s *server) NeverReady() (never bool) {
	s.w.change(func() { never = s.unready && time.Since(s.w.began) > unknownAfter })
	return never
}

func (s *server) OwnAlerts() []alert.Alert { return nil }

func (s *server) Asked(e *alert.Occurrence) (string, reading.Kind) { return e.Expr, reading.Gone }

func (s *server) RoundTrip(r *http.Request) (*http.Response, error) {
	am := s.w.am(r.URL.Host)
	var ways []way
	s.w.change(func() { ways = []way{s.way, am.way} })
	for _, way := range ways {
		if way.refused {
			return nil, errors.New("connection refused")
		}
		if wait := max(way.takes, time.Until(way.opensAt)); wait > 0 {
			select {
			case <-r.Context().Done():
				return nil, r.Context().Err()
			case <-time.After(wait):
			}
		}
	}
	s.w.mu.Lock()
	defer s.w.mu.Unlock()
	if r.URL.Path == "/api/v2/status" {
		status := must(json.Marshal(map[string]any{"config": map[string]string{"original": am.config}}))
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(status)))}, nil
	} else if r.Method == http.MethodGet {
		held := must(json.Marshal(slices.Collect(maps.Values(am.held))))
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(held)))}, nil
	}
	var alerts []notifier.Alert
	must(0, json.NewDecoder(r.Body).Decode(&alerts))
	if am.dislikes != nil && slices.ContainsFunc(alerts, am.dislikes) {
		if am.objection == 0 {
			return nil, errors.New("connection reset")
		}
		return &http.Response{StatusCode: am.objection, Body: io.NopCloser(strings.NewReader(`"no"`))}, nil
	}
	if len(alerts) == 0 {
		am.empty++
	}
	for _, a := range alerts {
		if am.limit > 0 && am.isFullFor(a) {
			continue
		}
		am.heard = append(am.heard, arrival{a, time.Now(), s.cfg.Name})
		if old := am.held[a.Labels.String()]; a.StartsAt.After(old.StartsAt) && a.StartsAt.Before(old.EndsAt) {
			a.StartsAt = old.StartsAt // Alertmanager merges alerts that overlap.
		}
		am.held[a.Labels.String()] = a
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// A receiver stands for an Alertmanager.
type receiver struct {
	config string
	way    way
	held   map[string]notifier.Alert
	heard  []arrival
	empty  int // posts
	limit  int // of firing alerts with one name, or 0. It drops further ones, and answers 200

	dislikes  func(notifier.Alert) bool
	objection int // its answer to a post with such an alert, or 0 if it hangs up
}

func (r *receiver) isFullFor(a notifier.Alert) bool {
	others := 0
	for key, held := range r.held {
		if key != a.Labels.String() && held.Name() == a.Name() && !held.Resolved() {
			others++
		}
	}
	return others >= r.limit
}

type arrival struct {
	notifier.Alert
	at   time.Time
	from string
}

func (a arrival) fires() bool { return !a.ResolvedAt(a.at) }

func (w *world) am(name string) *receiver {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ams[name] == nil {
		w.ams[name] = &receiver{held: map[string]notifier.Alert{}}
	}
	return w.ams[name]
}

// heard returns what an Alertmanager was sent under an alert's name.
func (w *world) heard(am, name string) (all []arrival) {
	r := w.am(am)
	w.change(func() { all = slices.Clone(r.heard) })
	return slices.DeleteFunc(all, func(a arrival) bool { return a.Name() != name })
}

// expect compares the changes that an Alertmanager has seen of an alert, as in "fires 3, ends 10".
func (w *world) expect(am, name, want string) {
	w.t.Helper()
	var changes []string
	fires := false
	for i, a := range w.heard(am, name) {
		if i == 0 || a.fires() != fires {
			changes = append(changes, fmt.Sprint(map[bool]string{true: "fires ", false: "ends "}[a.fires()], w.second(a.at)))
		}
		fires = a.fires()
	}
	if got := strings.Join(changes, ", "); got != want {
		w.t.Errorf("%s at %s: got %q, want %q", name, am, got, want)
	}
}

// listed returns the lines of all lists of missed episodes.
func (w *world) listed() (lines []string) {
	lists := map[string]string{}
	for _, a := range w.heard("am", alert.MissedName) {
		if a.fires() {
			lists[a.Labels.String()+a.Annotations.Get("description")] = a.Annotations.Get("description")
		}
	}
	for _, text := range lists {
		lines = slices.AppendSeq(lines, strings.Lines(text))
	}
	return lines
}

func (w *world) line(host string, from, to int) string {
	at := func(second int) string { return timeText(w.began.UnixMilli() + int64(second)*1000) }
	return fmt.Sprintf("{alertname=\"A\", instance=%q} from %s to %s\n", host, at(from), at(to))
}

func (w *world) expectListed(want ...string) {
	w.t.Helper()
	if got := w.listed(); !slices.Equal(got, want) {
		w.t.Errorf("the lists have %q, want %q", got, want)
	}
}
