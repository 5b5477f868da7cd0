package compare

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/cli/client"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

// answer reads series such as `a=1,site=north 5 _ 7`, with a value or none for the seconds 1, 2 and so on.
func answer(series ...string) (all model.Matrix) {
	for _, text := range series {
		fields := strings.Fields(text)
		s := &model.SampleStream{Metric: model.Metric{}}
		for label := range strings.SplitSeq(fields[0], ",") {
			name, value, _ := strings.Cut(label, "=")
			s.Metric[model.LabelName(name)] = model.LabelValue(value)
		}
		for i, field := range fields[1:] {
			var v model.SampleValue
			if v.UnmarshalJSON([]byte(`"`+field+`"`)) == nil {
				s.Values = append(s.Values, model.SamplePair{Timestamp: model.Time(1000 * (i + 1)), Value: v})
			}
		}
		all = append(all, s)
	}
	return all
}

func TestAPointDiffersUnlessTheCertificateAccountsForIt(t *testing.T) {
	f := func(name, query, certificate string, theirs, ours model.Matrix, differing, excused int) {
		t.Helper()
		reply := &client.Reply{Status: "success"}
		reply.Data.Series = ours
		if err := json.Unmarshal([]byte(certificate), &reply.Certificate); err != nil {
			t.Fatal(err)
		}
		c := Comparison{added: model.LabelSet{"site": "north"}}
		o, err := c.judge(question{query, query, 1e-6}, grid{1000, 3000, time.Second}, theirs, reply)
		if err != nil || len(o.differing) != differing || len(o.excused) != excused {
			t.Errorf("%s: %v differ and %v are excused (%v), want %d and %d", name, o.differing, o.excused, err, differing, excused)
		}
	}
	const sketch = `{"error": {"kind": "relative", "bound": 0.01}}`
	const withheld = `{"withheld": [{"labels": {"a": "1", "site": "north"}, "from": 2, "to": 2}]}`
	f("external label", "x", `{}`, answer("a=1 5 NaN +Inf"), answer("a=1,site=north 5.000001 NaN +Inf"), 0, 0)
	f("own label of that name", "x", `{}`, answer("site=north 5", "site=south 6"), answer("site=north 5", "site=south 6"), 0, 0)
	f("another site", "x", `{}`, answer("a=1 5"), answer("a=1,site=north 5", "a=1,site=south 5"), 1, 0)
	f("with and without the label", "x", `{}`, answer("a=1 5"), answer("a=1,site=north 5", "a=1 5"), 1, 0)
	f("no declared error", "x", `{}`, answer("a=1 100 0 NaN"), answer("a=1 100.9 1 1"), 3, 0)
	f("declared error", "x", sketch, answer("a=1 100 100 100"), answer("a=1 100.9 99.1 101.1"), 1, 0)
	f("error of rank", "x", `{"error": {"kind": "rank", "bound": 0.01}}`, answer("a=1 100"), answer("a=1 100.9"), 1, 0)
	f("withheld step", "x", withheld, answer("a=1,b=1 5 5 5"), answer("a=1,b=1,site=north 5 _ _"), 1, 1)
	f("another group", "x", withheld, answer("a=2 5 5"), answer("a=2 5 _"), 1, 0)
	f("shown though withheld", "x", withheld, answer("a=1 5 5"), answer("a=1 5 6"), 1, 0)
	f("extra result", "x", withheld, answer("a=1 5 5"), answer("a=1 5 _", "a=2 _ 4"), 1, 1)
	f("ranking", "topk(2, x)", withheld, answer("a=1 5 5"), answer("a=1 5 _", "a=2 4 4"), 1, 2)
	f("watermark", "x", `{"watermark": 2}`, answer("a=1 5 5 5"), answer("a=1 5 _ _"), 1, 1)
	f("refusal", "x", `{"refused": "incomplete"}`, answer("a=1 5 5 5"), nil, 0, 3)
}

func TestOnlyAgreementSettlesADifference(t *testing.T) {
	at := func(time model.Time) point { return point{Series: "{}", Time: time} }
	o := &outcome{differing: []point{at(1), at(2), at(3)}}
	all := func(point) bool { return true }
	if agreed := o.settle(&outcome{end: 1}, all, func(point) bool { return false }); agreed != nil {
		t.Errorf("an answer about another time settles %v", agreed)
	}
	o.settle(&outcome{differing: []point{at(1), at(4)}, withheld: []withholding{{from: 2, to: 2}}}, all, func(point) bool { return false })
	if want := []point{at(1), at(2)}; !slices.Equal(o.differing, want) {
		t.Errorf("%v still differ, want %v", o.differing, want)
	}
}

// The oracle is the state machine that loaded rules have.
func TestAReplayFiresWhenALoadedRuleWould(t *testing.T) {
	const step, steps = 2000, 60
	g := grid{step, steps * step, step * time.Millisecond}
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		spec := rule.Spec{For: 1000 * rng.Int64N(8), KeepFiringFor: 1000 * rng.Int64N(8)}
		loaded, state := &rule.Rule{Spec: &spec, Group: &rule.Group{Interval: step}}, &alert.State{}
		var holds, want, got []model.Time
		for at := g.start; at <= g.end; at += step {
			d := &alert.Decision{After: int64(at) - step, Step: int64(at)}
			if rng.IntN(10) < 6 {
				holds, d.True = append(holds, at), []alert.Instance{{Labels: labels.FromStrings("a", "1")}}
			}
			state = state.After(loaded, d)
			if len(state.Alerts) > 0 && state.Alerts[0].FiredAt != 0 {
				want = append(want, at)
			}
		}
		for _, f := range firings(holds, spec, g) {
			for at := f.From; at <= f.To; at += step {
				got = append(got, at)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: with for %d and keep_firing_for %d, true at\n%v fires at\n%v, want\n%v", seed, spec.For, spec.KeepFiringFor, holds, got, want)
		}
	}
}

func TestEachEpisodeHasItsOwnVerdict(t *testing.T) {
	// A step is true on both sides (#), only in Prometheus (p), only in Vouch (v), or true in Prometheus and withheld (w).
	for steps, want := range map[string]string{
		"###.##.#":        "[same same]",
		"##.v.p.w":        "[same]",
		"vv.pp.ww.##":     "[different different withheld same]",
		"###w###.###p###": "[withheld different]",
		"w###.##w":        "[withheld withheld]",
		"##wp":            "[different]",
		"##v##":           "[different]",
	} {
		var k condition
		for i, step := range steps {
			for kinds, list := range map[string]*[]model.Time{"#pw": &k.inPrometheus, "pv": &k.differing, "w": &k.withheld} {
				if strings.ContainsRune(kinds, step) {
					*list = append(*list, model.Time(i))
				}
			}
		}
		var got []Verdict
		for _, e := range k.episodes(rule.Spec{For: 1}, grid{0, 100, time.Millisecond}) {
			got = append(got, e.Verdict)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s has the episodes %v, want %s", steps, got, want)
		}
	}
}
