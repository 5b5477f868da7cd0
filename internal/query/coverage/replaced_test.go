package coverage_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/whatif"
)

// Pods push x = 1 at the steps from first to last. Four steps are a minute.
type pods struct {
	name        string
	n           int
	labels      string
	first, last int
	signOff     bool
}

const toTheEnd = 40

func runPods(t *testing.T, all ...pods) *fleet {
	f := &fleet{Rig: querytest.New(t, 2, epoch), t: t}
	for at := 1; at <= toTheEnd; at++ {
		f.Advance(step)
		for _, p := range all {
			for i := range p.n {
				series := querytest.Series(t, f.Now(), step, fmt.Sprintf(`x{instance="%s%d",pod="%[1]s-%[2]d",%s} 1`, p.name, i, p.labels))
				if p.signOff && at == p.last+1 {
					series[0].Floats[0].F = math.Float64frombits(value.StaleNaN)
				} else if at < p.first || at > p.last {
					continue
				}
				f.Push(series...)
			}
		}
	}
	return f
}

func TestOnlyASuccessorExcusesAnAbsentee(t *testing.T) {
	const shop = `job="shop",depot="a"`
	old := pods{name: "old", n: 4, labels: shop + `,version="1"`, first: 1, last: 20}
	newcomers := func(n int, labels string, first int) pods {
		return pods{name: "new", n: n, labels: labels, first: first, last: toTheEnd}
	}
	for name, c := range map[string]struct {
		pods     []pods
		withheld string // steps
	}{
		"a deploy":                       {[]pods{old, newcomers(4, shop+`,version="2"`, 21)}, ""},
		"the new ones start first":       {[]pods{old, newcomers(4, shop, 15)}, ""},
		"the new ones take a minute":     {[]pods{old, newcomers(4, shop, 25)}, ""},
		"the new ones take four minutes": {[]pods{old, newcomers(4, shop, 36)}, "21-35"},
		"one is not replaced":            {[]pods{old, newcomers(3, shop, 21)}, ""},
		"half are not replaced":          {[]pods{old, newcomers(2, shop, 21)}, "21-40"},
		"two deploys in a row":           {[]pods{old, {name: "mid", n: 4, labels: shop, first: 21, last: 28}, newcomers(4, shop, 29)}, ""},
		"a new image and chart": {[]pods{{name: "old", n: 4, labels: shop + `,image_tag="1",helm_sh_chart="shop-1"`, first: 1, last: 20},
			newcomers(4, shop+`,image_tag="2",helm_sh_chart="shop-2"`, 21)}, ""},
		"in another zone": {[]pods{{name: "old", n: 4, labels: shop + `,topology_kubernetes_io_zone="a"`, first: 1, last: 20},
			newcomers(4, shop+`,topology_kubernetes_io_zone="b"`, 21)}, ""},
		"another depot grows":               {[]pods{old, newcomers(4, `job="shop",depot="b"`, 21)}, "21-40"},
		"another job grows":                 {[]pods{old, newcomers(4, `job="mail",depot="a"`, 21)}, "21-40"},
		"the others came long before":       {[]pods{old, newcomers(4, shop, 11)}, "21-40"},
		"the others started alongside":      {[]pods{{name: "old", n: 4, labels: shop, first: 16, last: 22}, newcomers(4, shop, 17)}, "23-40"},
		"they replace pods that signed off": {[]pods{old, {name: "done", n: 4, labels: shop, first: 1, last: 17, signOff: true}, newcomers(4, shop, 18)}, "21-40"},
		"the last round of a long deploy": {[]pods{old, {name: "done", n: 4, labels: shop, first: 1, last: 15, signOff: true},
			{name: "early", n: 4, labels: shop, first: 10, last: toTheEnd}, newcomers(4, shop, 19)}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := runPods(t, c.pods...)
			_, a := f.ask(`sum(x)`, engine.Grid{Start: epoch + step.Milliseconds(), End: f.Now(), Step: step.Milliseconds()})
			var spans []string
			for _, w := range a.Withheld {
				spans = append(spans, fmt.Sprint((w.From-epoch)/step.Milliseconds(), "-", (w.To-epoch)/step.Milliseconds()))
			}
			if got := strings.Join(spans, " "); got != c.withheld || a.Certificate.Producers.AbsentCount < 4 {
				t.Errorf("withheld at the steps %q, want %q; named: %+v", got, c.withheld, a.Certificate.Producers)
			}
		})
	}
}

func TestASuccessorExcusesOnlyInGroupsThatItCanFeed(t *testing.T) {
	f := runPods(t, pods{name: "old", n: 2, labels: `version="1"`, first: 1, last: 36}, pods{name: "new", n: 2, labels: `version="2"`, first: 37, last: toTheEnd})
	f.want(`sum by (version) (x)`, 0.9, "2=2 -1")
	f.want(`sum by (instance) (x)`, 0.9, "new0=1 new1=1 -old0 -old1")

	// The new pods have had no error yet, so they have no such series.
	f = &fleet{Rig: querytest.New(t, 2, epoch), t: t}
	for _, text := range []string{`x{instance="old",code="500"} 1` + "\n" + `x{instance="old",code="200"} 1`, `x{instance="new",code="200"} 1` + "\n" + `up{instance="new"} 1`} {
		for range time.Minute / step {
			f.Advance(step)
			f.Push(querytest.Series(t, f.Now(), step, text)...)
		}
	}
	f.want(`(sum(count_over_time(x{code="500"}[30s])) or vector(0)) / sum(count_over_time(x[30s]))`, 0.9, "all=0")
}

// Two hosts, each with the jobs node and db, fall silent at step 20.
func TestAStrangerReplacesNobody(t *testing.T) {
	const node, db = `job="node"`, `job="db",tier="gold"`
	for name, c := range map[string]struct {
		targets  []string
		last     int
		replaced int
	}{
		"the same kind":           {[]string{node, db}, toTheEnd, 2},
		"with a further label":    {[]string{node, db + `,canary="yes"`}, toTheEnd, 2},
		"another job":             {[]string{`job="ci"`}, toTheEnd, 0},
		"one of its jobs":         {[]string{node}, toTheEnd, 0},
		"one job in common":       {[]string{node, `job="web"`}, toTheEnd, 0},
		"another label in a job":  {[]string{node, `job="db",tier="tin"`}, toTheEnd, 0},
		"a label less":            {[]string{node, `job="db"`}, toTheEnd, 0},
		"one that went before":    {[]string{node, db}, 18, 0},
		"one that went with them": {[]string{node, db}, 20, 0},
	} {
		f := playing(t, toTheEnd, func(at int, say func(string, ...any)) {
			say(`y{instance="other"} 1`)
			for i := range 2 {
				if at <= 20 {
					say("x{instance='old%d',%s} 1\nx{instance='old%[1]d',%[3]s} 1", i, node, db)
				}
				for _, target := range c.targets {
					if 15 <= at && at <= c.last {
						say(`x{instance="new%d",%s} 1`, i, target)
					}
				}
			}
		})
		shards, _ := f.Engine.Shards(t.Context())
		if got := whatif.New(f.Engine).Replacements(shards); len(got) != c.replaced {
			t.Errorf("%s: %d are replaced, want %d", name, len(got), c.replaced)
		}
	}
}

func TestAGroupThatNoSuccessorHasFedStaysWithheld(t *testing.T) {
	f := playing(t, 24, func(at int, say func(string, ...any)) {
		for i := range 3 {
			if at <= 20 {
				say("cpu{instance='old%d'} 1\nx{instance='old%[1]d',service='db'} 1\ny{instance='old%[1]d',code='500'} 1", i)
			} else {
				say("cpu{instance='new%d'} 1\nx{instance='new%[1]d',service='web'} 1\ny{instance='new%[1]d',code='200'} 1", i)
			}
		}
		if at > 20 {
			say("y{instance='new0',code='500'} 1")
		}
		say("x{instance='other',service='web'} 1")
	})
	f.want(`sum by (service) (count_over_time(x[15s]))`, 0.9, "web=4 -db")
	f.want(`sum by (code) (count_over_time(y[15s]))`, 0.9, "200=3 500=1") // One of them has.
}

func TestAnErrorThatNoSuccessorHasHadYetWithholdsNothing(t *testing.T) {
	f := playing(t, 24, func(at int, say func(string, ...any)) {
		for i := range 3 {
			if at <= 20 {
				say("y{instance='old%d',code='200'} 1\ny{instance='old%[1]d',code='500'} 1", i)
			} else {
				say("y{instance='new%d',code='200'} 1", i)
			}
		}
	})
	f.want(`sum by (code) (count_over_time(y[15s]))`, 0.9, "200=3")
}
