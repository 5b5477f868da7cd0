package alerts_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

// Every host pushes a gauge for each beat, which is 1 for part of a cycle. So every page is known in
// advance, and a sum that lacks one host, or counts one twice, shows. In seconds:
const (
	beats     = 24 // each starts a step before the last, so some are always pending and firing
	beatHosts = 30
	beatEvery = 2
	beatCycle = beats * beatEvery
	beatTrue  = 30
	beatFor   = 12
	longFor   = 70 // pending through most of the faults
)

// startBeats returns once the beats are under way, amid one-off queries.
func (w *ward) startBeats() page {
	t := w.t
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	for host := range beatHosts {
		load.Go(func() { pushBeats(t.Context(), w.Push[0], host) })
	}
	for _, i := range []int{0, 1, 2, 0, 1, 2} {
		load.Go(func() {
			for pause.For(t.Context(), 50*time.Millisecond) {
				expr := fmt.Sprintf("sum by (phase) (avg_over_time(beat[%dms]))", 10_000+rand.IntN(50_000))
				_, _ = w.Server(i).Query(t.Context(), url.Values{"query": {expr}}) // It is only load.
			}
		})
	}
	w.wait(3 * beatEvery * time.Second)
	harness.Must(t, w.Server(1).PutRules(t.Context(), "beats", beatRules()))
	steady := w.await(t, "firing Steady")
	w.wait(beatTrue * time.Second) // The first cycle may have begun before the rules did.
	return steady
}

func TestTheWebhookHearsEveryBeatOnceWhileServersFail(t *testing.T) {
	w := newWard(t)
	steady := w.startBeats()

	// The first live server is the notifying server, so each fault but the last takes the notifying server away.
	from := time.Now()
	w.kill(0)
	w.wait(12 * time.Second)
	w.revive(0)
	w.wait(4 * time.Second)
	w.signal(0, syscall.SIGSTOP)
	w.wait(35 * time.Second) // It wakes with a resend due, and its alerts long resolved.
	w.signal(0, syscall.SIGCONT)
	w.wait(6 * time.Second)
	w.wipe(0)
	w.wait(8 * time.Second)
	w.revive(0)
	w.wait(4 * time.Second)
	w.wipe(1)
	w.revive(1)
	w.wait(4 * time.Second)
	w.checkBeats(from, time.Now(), steady)
}

// checkBeats holds the whole record to what the beats call for, but for the alerts that the caller has checked.
func (w *ward) checkBeats(from, to time.Time, steady page, checked ...string) {
	for beat := range int64(beats) {
		w.checkBeat(beat, from.Unix(), to.Unix())
	}
	w.checkTheRest(steady, checked)
}

func TestADeadHostPagesAndIsNamedInOtherPages(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--rules", "../../examples/rules/fleet.yml", "--alertmanager", "http://"+p.address)
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	mortal, die := context.WithCancel(t.Context())
	defer die()
	for host, ctx := range []context.Context{mortal, t.Context(), t.Context()} {
		load.Go(func() { pushBeats(ctx, c.Push[0], host) })
	}
	harness.Must(t, c.Server(1).PutRules(t.Context(), "hosts", []byte(`
groups:
  - name: hosts
    interval: 2s
    rules:
      - {alert: Three, expr: 'count(beat{phase="0"}) == 3'}
      - {alert: Two, expr: 'count(count_over_time(beat{phase="0"}[6s])) == 2'}
`)))
	p.await(t, "firing Three")
	die()
	began := time.Now()
	t.Logf("it paged after %s", p.await(t, "firing HostDead  h0").heard.Sub(began)) // Timeout is less than the lookback.
	if absent := p.await(t, "firing Two").Annotations["vouch_absent"]; absent != "h0" {
		t.Errorf("a page that lacks h0 names %q", absent)
	}
	link := p.await(t, "firing Two").Annotations["vouch_answer"]
	awaitReply(t, link, `"2"]`, "an alerting rule's reading")
	awaitReply(t, strings.Replace(link, "reading=gone", "reading=survivors", 1), "it is gone or saved")
	if wrong, _ := p.score([]string{"firing Three", "firing Two", "firing HostDead  h0"}); len(wrong) > 0 {
		t.Errorf("false %q", wrong)
	}
}

func beatRules() []byte {
	var file strings.Builder
	fmt.Fprintf(&file, "groups:\n- name: beats\n  interval: %ds\n  rules:\n", beatEvery)
	fmt.Fprintf(&file, "  - {alert: Steady, expr: 'count(beat) == %d'}\n", beats*beatHosts)
	fmt.Fprintf(&file, "  - {alert: Slow, expr: 'count(beat) == %d', for: %ds}\n", beats*beatHosts, longFor)
	fmt.Fprintf(&file, "  - {alert: WrongSum, expr: 'sum by (phase) (beat) != 0 != %d'}\n", beatHosts)
	file.WriteString("  - {alert: Absent, expr: vouch_producer_absent}\n")
	for beat := range beats {
		fmt.Fprintf(&file, "  - {alert: Beat%d, expr: 'sum(beat{phase=\"%[1]d\"}) == %d', for: %ds}\n", beat, beatHosts, beatFor)
	}
	return []byte(file.String())
}

func beatAge(beat, t int64) int64 { return (t + beat*beatEvery) % beatCycle }

func pushBeats(ctx context.Context, gateway string, host int) {
	const every = beatEvery * time.Second
	for at := time.Now().Truncate(every).Add(-2 * every); pause.For(ctx, time.Until(at)+rand.N(every/4)); {
		var samples []harness.Sample
		for ; at.Before(time.Now()); at = at.Add(every) {
			for beat := range int64(beats) {
				s := harness.Sample{T: at.UnixMilli(), Labels: labels.FromStrings("__name__", "beat", "instance", fmt.Sprint("h", host), "phase", fmt.Sprint(beat))}
				if beatAge(beat, at.Unix()) < beatTrue {
					s.V = 1
				}
				samples = append(samples, s)
			}
		}
		for harness.Write(ctx, gateway, samples...) != nil && pause.For(ctx, 100*time.Millisecond) {
		}
	}
}

// checkBeat holds the pages about the steps in [from, to] to arithmetic: each once, in order, and no other.
func (w *ward) checkBeat(beat, from, to int64) {
	var want, got []string
	for t := from; t <= to; t++ {
		switch beatAge(beat, t) {
		case beatFor:
			want = append(want, fmt.Sprint("firing at ", t))
		case beatTrue:
			want = append(want, fmt.Sprint("resolved at ", t))
		}
	}
	var slowest time.Duration
	harness.Eventually(w.t, func() error {
		got = nil
		for _, p := range w.all() {
			at := p.StartsAt
			if p.Status == "resolved" {
				at = p.EndsAt
			}
			switch {
			case p.Labels["alertname"] != fmt.Sprint("Beat", beat), at.Unix() < from && p.heard.Unix() < from+beatFor:
			case at.Unix() > to:
				return nil
			default:
				got, slowest = append(got, fmt.Sprint(p.Status, " at ", at.Unix())), max(slowest, p.heard.Sub(at))
			}
		}
		return fmt.Errorf("beat %d has stopped after %q", beat, got)
	})
	w.t.Logf("beat %d: %d pages, at most %.1f s after their steps", beat, len(got), slowest.Seconds())
	if !slices.Equal(got, want) {
		w.t.Errorf("beat %d:\ngot  %q\nwant %q", beat, got, want)
	}
}

func (w *ward) checkTheRest(steady page, checked []string) {
	var others []string
	for _, p := range w.all() {
		if slices.Contains(checked, p.Labels["alertname"]) {
			continue
		}
		if !strings.HasPrefix(p.Labels["alertname"], "Beat") {
			others = append(others, fmt.Sprint(p, " after ", p.StartsAt.Sub(steady.StartsAt)))
		}
		if notes := p.Annotations; notes["vouch_source"] == "" || notes["vouch_watermark"] == "" || notes["vouch_answer"] == "" || notes["vouch_absent"] != "none" {
			w.t.Errorf("%s says %v", p, notes)
		}
	}
	if want := []string{"firing Steady after 0s", fmt.Sprint("firing Slow after ", longFor*time.Second)}; !slices.Equal(others, want) {
		w.t.Errorf("beside the beats:\ngot  %q\nwant %q", others, want)
	}
}
