package upgrades_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/cli/client"
	"vouch/tools/harness"
	"vouch/tools/testkit"
	"vouch/tools/worlds"
	"vouch/tools/worlds/world"
)

// These fixtures are of one server, and of hosts that each live in a generated world, mostly with several unruly senders.
// Their troubles begin at all times around the last checkpoint and the server's end. Times are seconds from the start.
const (
	worldHosts     = 400
	latestOffset   = 90
	checkpointAt   = 110
	serverEndsAt   = 165
	hostsPerQuery  = 10
	instantsEvery  = 3
	backupsLastAge = 30 // A restore names the time from so long before its backup.
)

// A past is what a server has answered.
type past struct {
	Samples  map[string][]string // by series, also under each sender
	Instants map[string]instant  // by host and time, under the watermark
}

// An instant is what a query says of one host.
type instant struct {
	Values string `json:"v,omitempty"`
	Naming naming `json:"n,omitempty"`
}

type naming int

const (
	clean naming = iota
	// silent is for a host that is absent at the answer's cut, as all of a fixture's soon are. That hides any other reason to name it.
	silent
	named
)

// allows reports whether another answer may follow this one. One that was named loses its warning only if what it lacked has been filled in.
func (was instant) allows(is instant) bool {
	switch was.Naming {
	case clean:
		return is.Naming != named && is.Values == was.Values
	case named:
		return is.Naming != clean || is.Values != was.Values
	}
	return true
}

func (was instant) keepsValues(is instant) bool {
	return was.Naming != clean || is.Values == was.Values
}

type pastFacts struct {
	Start, End      int64             // Unix seconds
	Worlds          map[string]string // by host, each with the time at which it began
	AtBackup, AtEnd past
}

func hostName(i int) string { return fmt.Sprintf("w%03d", i) }

// everydayPairs are calm, or have one replica restart or die. Their scrapes come in pieces, so a target's metrics may follow different replicas.
var everydayPairs = worlds.Family{Patterns: []string{"replica:{o|d|ddo} replica:o,phase=[01379] wide=2 spread=[135] count=1 {|counter=1}"}}

// pushedWorlds draws worlds that take nothing but pushes, at an interval that is short enough.
func pushedWorlds(rng *rand.Rand) (names []string) {
	for len(names) < worldHosts {
		family := worlds.Families[rng.IntN(len(worlds.Families))].Names()
		if len(names)%4 == 0 {
			family = everydayPairs.Names()
		}
		name := family[rng.IntN(len(family))]
		w, err := world.Parse(name)
		needsMore := func(word string) bool { return strings.Contains(name, word) }
		if err == nil && w.Begin() <= 70 && w.Wide < 10 &&
			!slices.ContainsFunc([]string{"collector", "import", "via", "beside", "delete", "backup", "restart", "repeat", "planned"}, needsMore) {
			names = append(names, name)
		}
	}
	return names
}

// requestsOf returns a world's pushes, by the second in which they are made.
func requestsOf(w world.World, host string, start int64) map[int64][][]harness.Sample {
	requests := map[int64][][]harness.Sample{}
	for sender, by := range w.Senders {
		due := map[int64][]harness.Sample{}
		for _, m := range w.Messages(sender) {
			l := labels.NewBuilder(labels.FromStrings("__name__", m.Series.Metric, "instance", host, "job", "j"))
			if m.Series.Exposed() {
				l.Set("i", fmt.Sprint(m.Series.Index))
			}
			if m.Series.Relabelled {
				l.Set("team", "new")
			}
			if by.Kind == world.Replica {
				l.Set("__replica__", world.Name(sender))
			}
			sample := harness.Sample{Labels: l.Labels(), T: (start + int64(m.T)) * 1000, V: float64(m.V)}
			if m.V == world.Marker {
				sample.V = math.Float64frombits(value.StaleNaN)
			}
			due[start+int64(m.Due)] = append(due[start+int64(m.Due)], sample)
		}
		for at, samples := range due {
			requests[at] = append(requests[at], samples)
		}
	}
	return requests
}

// TestMakePasts is run like TestMakeFixture.
func TestMakePasts(t *testing.T) {
	if *makeWith == "" {
		t.Skip("needs -make")
	}
	for kind, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "stopped": syscall.SIGTERM} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, *makeWith)
			s.startLoneServer()
			gateway := s.start("collector", "gateway", "--servers", s.url(0), "--listen", strings.TrimPrefix(s.gateway(), "http://"))
			f := pastFacts{Start: time.Now().Unix() + 5, Worlds: map[string]string{}}
			rng := rand.New(rand.NewPCG(uint64(signal), 0))
			var hosts []map[int64][][]harness.Sample
			for i, name := range pushedWorlds(rng) {
				w, _ := world.Parse(name) // It has been parsed.
				offset := rng.Int64N(latestOffset)
				w.Tail = serverEndsAt
				f.Worlds[hostName(i)] = fmt.Sprintf("%s, from %d", name, offset)
				hosts = append(hosts, requestsOf(w, hostName(i), f.Start+offset))
			}
			for now := f.Start; now <= f.Start+serverEndsAt; now++ {
				time.Sleep(time.Until(time.Unix(now, 0)))
				s.pushAll(hosts, now)
				if now == f.Start+checkpointAt && kind == "killed" {
					f.AtBackup = s.askPast(f.Start, now)
					s.vouch("backup", filepath.Join(s.dir, "backup"))
				}
			}
			f.AtEnd = s.askPast(f.Start, f.Start+serverEndsAt)
			s.servers[0].Stop(signal)
			gateway.Stop(syscall.SIGTERM)
			f.End = time.Now().Unix()
			harness.Must(t, errors.Join(os.RemoveAll(filepath.Join(s.dir, "server-0", "reserve")), os.RemoveAll(filepath.Join(s.dir, "gateway"))))
			s.dropWhatItChangesItself(f.AtEnd, f, false)
			if kind == "killed" {
				s.dropWhatItChangesItself(f.AtBackup, f, true)
			}
			s.pack(kind+"-worlds", f)
		})
	}
}

// dropWhatItChangesItself starts the older version on a copy. Some of its clean answers change once it has given up
// on a silent sender, with no upgrade at all. Either answer is then as good as the other.
func (s *site) dropWhatItChangesItself(was past, f pastFacts, fromBackup bool) {
	again := newSite(s.t, s.binary)
	harness.Must(s.t, os.CopyFS(again.dir, os.DirFS(s.dir)))
	had := len(was.Instants)
	for _, is := range again.reopenPast(f, fromBackup) {
		maps.DeleteFunc(was.Instants, func(key string, answer instant) bool {
			now, isKnown := is.Instants[key]
			return isKnown && !answer.allows(now)
		})
	}
	s.t.Logf("from a backup: %v; %d of %d answers change by themselves", fromBackup, had-len(was.Instants), had)
}

// reopenPast starts the server, and asks it twice: while its hosts count as live, and once it has given up on them all.
func (s *site) reopenPast(f pastFacts, fromBackup bool) [2]past {
	var flags []string
	if fromBackup {
		harness.Must(s.t, os.RemoveAll(filepath.Join(s.dir, "server-0")))
		flags = []string{"--restore", filepath.Join(s.dir, "backup")}
	}
	s.startLoneServer(flags...)
	atOnce := s.askPast(f.Start, f.Start+serverEndsAt)
	harness.Eventually(s.t, func() error {
		if mark := s.askLeniently("count(up)", f.End).Certificate.Watermark; mark < float64(f.Start+serverEndsAt) {
			return fmt.Errorf("the watermark is at %v", mark)
		}
		return nil
	})
	return [2]past{atOnce, s.askPast(f.Start, f.Start+serverEndsAt)}
}

func (s *site) pushAll(hosts []map[int64][][]harness.Sample, now int64) {
	var pushing sync.WaitGroup
	for _, requests := range hosts {
		pushing.Go(func() {
			for _, samples := range requests[now] {
				if err := harness.Write(s.t.Context(), s.gateway(), samples...); err != nil {
					s.t.Log("a push is not saved whole:", err) // Some worlds write one time twice.
				}
			}
		})
	}
	pushing.Wait()
}

func (s *site) startLoneServer(flags ...string) {
	s.servers[0] = s.start("server", "server-0", append([]string{"--listen", strings.TrimPrefix(s.url(0), "http://"), "--shards", "1"}, flags...)...)
	s.vouch("status", "--wait", "1m")
}

func (s *site) askLeniently(expr string, at int64) *client.Reply {
	reply, err := client.New(s.url(0), nil).Query(s.t.Context(), url.Values{
		"query": {expr}, "time": {fmt.Sprint(at)}, "min_coverage": {"0"}, "max_staleness": {"10m"}, "source": {"exact"}})
	harness.Must(s.t, err)
	harness.Must(s.t, reply.Err())
	return reply
}

func (s *site) askPast(start, end int64) past {
	p := past{map[string][]string{}, map[string]instant{}}
	for first := 0; first < worldHosts; first += hostsPerQuery {
		hosts := fmt.Sprintf(`instance=~"%s."`, hostName(first)[:3])
		for _, expr := range []string{"{" + hosts + "}[10m]", "{" + hosts + `, __sender__!=""}[10m]`} {
			for _, series := range s.askLeniently(expr, end).Data.Series {
				name := series.Metric.String()
				for _, point := range series.Values {
					p.Samples[name] = append(p.Samples[name], fmt.Sprint(point.Value, "@", point.Timestamp.Unix()-start))
				}
			}
		}
		for at := start; at <= end; at += instantsEvery {
			reply := s.askLeniently("{"+hosts+"}", at)
			for host, answer := range instantsOf(reply, first, at) {
				p.Instants[fmt.Sprintf("%s@%03d", host, at-start)] = answer
			}
		}
	}
	return p
}

// instantsOf divides a reply by its hosts.
func instantsOf(reply *client.Reply, firstHost int, at int64) map[string]instant {
	producers := reply.Certificate.Producers
	if reply.Certificate.Watermark < float64(at) || producers.AbsentCount > len(producers.Absent) {
		return nil
	}
	answers := map[string]instant{}
	for i := range hostsPerQuery {
		answers[hostName(firstHost+i)] = instant{}
	}
	sort.Sort(reply.Data.Series)
	for _, series := range reply.Data.Series {
		host := string(series.Metric["instance"])
		answers[host] = instant{Values: fmt.Sprintf("%s%s=%v ", answers[host].Values, brief(series.Metric), series.Values[0].Value)}
	}
	for _, absent := range producers.Absent {
		answer := instant{answers[absent.ID].Values, named}
		if absent.State == "absent" || absent.State == "down" {
			answer.Naming = silent
		}
		answers[absent.ID] = answer
	}
	return answers
}

func brief(m model.Metric) model.LabelValue { return m[model.MetricNameLabel] + m["i"] + m["team"] }

// changes lists, by host, a sample that is no longer shown, or else an answer up to some time that has changed.
func (was past) changes(asked [2]past, upTo int, allows func(was, is instant) bool) map[string]string {
	changes, is := map[string]string{}, asked[1]
	for _, key := range slices.Sorted(maps.Keys(was.Instants)) {
		host, at, _ := strings.Cut(key, "@")
		early, isEarly := asked[0].Instants[key]
		late, isLate := is.Instants[key]
		answer := was.Instants[key]
		if changes[host] == "" && at <= fmt.Sprintf("%03d", upTo) && (isEarly && !allows(answer, early) || !isLate || !allows(answer, late)) {
			changes[host] = fmt.Sprintf("at %s the answer was %+v, and is %+v, and then %+v", at, answer, early, late)
		}
	}
	for series, samples := range was.Samples {
		if lacking := slices.DeleteFunc(slices.Clone(samples), func(s string) bool { return slices.Contains(is.Samples[series], s) }); len(lacking) > 0 {
			_, host, _ := strings.Cut(series, `instance="`)
			changes[host[:len(hostName(0))]] = fmt.Sprint(series, " lacks ", lacking)
		}
	}
	return changes
}

// namedOtherwise has the hosts that gain or lose a warning at some step, with the same values.
var namedOtherwise = map[string][]string{"stopped": {"w046"}, "killed": {"w281", "w310"}}

func TestThePastOfGeneratedWorldsIsTheSameAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stopped", "killed", "killed/backup"} {
		t.Run(name, func(t *testing.T) {
			kind, _, fromBackup := strings.Cut(name, "/")
			s := unpack(t, "testdata/"+kind+"-worlds-of-7ea33814.zip")
			text, err := os.ReadFile(filepath.Join(s.dir, "facts.json"))
			var f pastFacts
			harness.Must(t, errors.Join(err, json.Unmarshal(text, &f)))
			s.setTime(f.End + 2)
			was, upTo := f.AtEnd, serverEndsAt
			if fromBackup {
				was, upTo = f.AtBackup, checkpointAt-backupsLastAge
			}
			if len(was.Instants) < worldHosts*upTo/instantsEvery/2 {
				t.Fatalf("the fixture has only %d answers", len(was.Instants))
			}
			asked := s.reopenPast(f, fromBackup)
			changes, changedValues := was.changes(asked, upTo, instant.allows), was.changes(asked, upTo, instant.keepsValues)
			var known error
			for _, host := range slices.Sorted(maps.Keys(changes)) {
				err := fmt.Errorf("%s (%s): %s", host, f.Worlds[host], changes[host])
				if slices.Contains(namedOtherwise[name], host) && changedValues[host] == "" {
					known = errors.Join(known, err)
				} else {
					t.Error(err)
				}
			}
			if name == "killed" { // The host of the other fixture shows only in the seconds before it counts as silent.
				testkit.KnownIssue(t, "an-upgrade-names-a-troubled-pair-otherwise", known)
			}
		})
	}
}
