package ruler

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// Each test here has two worlds that call for different pages. It plays both on a model of a Prometheus that pushes, shows
// that they send the same bytes at the same times, and holds the ruler to the safer pages for those.

// differs returns nil if two lists are the same.
func differs[T comparable](got []T, want ...T) error {
	if slices.Equal(got, want) {
		return nil
	}
	return fmt.Errorf("got %v, want %v", got, want)
}

// An agent is a Prometheus on a machine of its own. Times are in seconds.
type agent struct {
	origin  uint32
	powered bool
	refused bool // it sends its oldest push again and again
	targets []*agentTarget
	queue   []string
	via     *agent // the one that forwards its pushes, or nil
}

type agentTarget struct {
	name       string
	every      int64
	next       int64 // turn
	discovered bool
}

// A sentPush is all that a gateway sees of a world.
type sentPush struct {
	second  int64
	encoded string
	refused bool
}

// An agentWorld is machines, and what happens to them.
type agentWorld struct {
	second int64
	agents []*agent
	sent   []sentPush
}

// boot adds a machine whose agent scrapes some targets, from the next second on.
func (w *agentWorld) boot(every int64, targets ...string) *agent {
	a := &agent{origin: uint32(len(w.agents) + 1), powered: true}
	for _, name := range targets {
		a.targets = append(a.targets, &agentTarget{name: name, every: every, next: w.second + 1, discovered: true})
	}
	w.agents = append(w.agents, a)
	return a
}

// rollOut replaces each machine, and deletes it once its successor has been ready for a while.
func (w *agentWorld) rollOut(readyFor int64) {
	for i, old := range slices.Clone(w.agents) {
		w.boot(old.targets[0].every, fmt.Sprint("new", i))
		w.pass(readyFor)
		w.agents = slices.DeleteFunc(w.agents, func(a *agent) bool { return a == old })
	}
}

func (w *agentWorld) pass(seconds int64) {
	for range seconds {
		w.second++
		for _, a := range w.agents {
			if a.powered {
				a.scrape(w.second)
			}
		}
		for _, a := range w.agents {
			w.sent = a.send(w.sent, w.second)
		}
	}
}

// scrape writes the markers of a removal 1.1 intervals after the turn that they are for, as a Prometheus does.
func (a *agent) scrape(second int64) {
	for _, target := range a.targets {
		switch {
		case target.discovered && second == target.next:
			a.write(target, 1)
			target.next += target.every
		case !target.discovered && second == target.next+target.every*11/10:
			a.write(target, math.Float64frombits(value.StaleNaN))
		}
	}
}

func (a *agent) write(target *agentTarget, up float64) {
	sender := cmp.Or(a.via, a)
	b := batch.Batch{Producer: target.name, Kind: batch.Push, Origin: sender.origin}
	b.Samples.Add(labels.FromStrings("__name__", "up", "instance", target.name), []promql.FPoint{{T: epoch + 1000*target.next, F: up}}, nil)
	sender.queue = append(sender.queue, string(b.AppendTo(nil)))
}

func (a *agent) send(sent []sentPush, second int64) []sentPush {
	for ; len(a.queue) > 0; a.queue = a.queue[1:] {
		sent = append(sent, sentPush{second, a.queue[0], a.refused})
		if a.refused {
			break
		}
	}
	return sent
}

func wantTwins(t *testing.T, a, b *agentWorld) {
	t.Helper()
	if a.second != b.second || len(a.sent) == 0 || !slices.Equal(a.sent, b.sent) {
		t.Errorf("the worlds can be told apart: %d pushes in %d s, and %d in %d s", len(a.sent), a.second, len(b.sent), b.second)
	}
}

// wantTwinsUntilAPage demands that two worlds have sent the same so far, and that only the second pages in the next minute.
func wantTwinsUntilAPage(t *testing.T, healthy, death *agentWorld, page string) {
	t.Helper()
	wantTwins(t, healthy, death)
	healthy.pass(60)
	death.pass(60)
	healthy.wantPages(t)
	death.wantPages(t, page)
}

// wantPages gives a ruler what the world has sent so far.
func (w *agentWorld) wantPages(t *testing.T, want ...string) {
	sent, until := w.sent, w.second
	t.Run("", func(t *testing.T) {
		s := newStory(t, hostDown)
		for _, push := range sent {
			s.until(push.second, 0, "")
			var b batch.Batch
			if err := b.Decode([]byte(push.encoded)); err != nil {
				t.Fatal(err)
			}
			if push.refused {
				s.Limits.HeldUp = holdup.ListOf(holdup.Sender{Origin: b.Origin})
			} else {
				s.Limits.HeldUp = ""
				s.Send(&b)
			}
		}
		s.until(until, 0, "")
		wantTold(t, s.heard, want...)
	})
}

func TestADeathBesideANewcomerSendsWhatARolloutDoes(t *testing.T) {
	t.Parallel()
	var rollout, growth, steady agentWorld
	rollout.boot(15, "old")
	rollout.pass(300)
	rollout.rollOut(60)
	rollout.pass(200)

	unlucky := growth.boot(15, "old")
	growth.pass(300)
	growth.boot(15, "new0")
	growth.pass(52)
	unlucky.powered = false
	growth.pass(208)

	wantTwins(t, &rollout, &growth)
	growth.wantPages(t)

	alone := steady.boot(15, "old")
	steady.pass(352)
	alone.powered = false
	steady.pass(208)
	steady.wantPages(t, "firing Down old at 390")
}

func TestAnAgentThatDiesSendsWhatOneThatRemovesItsTargetDoesUntilTheMarkers(t *testing.T) {
	t.Parallel()
	var removal, death agentWorld
	removing := removal.boot(60, "h")
	removal.pass(200)
	removing.targets[0].discovered = false
	removal.pass(106) // The scrape was due 65 s ago.

	dying := death.boot(60, "h")
	death.pass(230)
	dying.powered = false
	death.pass(76)
	wantTwinsUntilAPage(t, &removal, &death, "firing Down h at 320")
}

func TestAnAgentThatDiesAfterOneScrapeSendsWhatASlowOneDoes(t *testing.T) {
	t.Parallel()
	var slow, death agentWorld
	slow.boot(300, "h")
	slow.pass(300)

	dying := death.boot(15, "h")
	death.pass(10)
	dying.powered = false
	death.pass(290)
	wantTwinsUntilAPage(t, &slow, &death, "firing Down h at 315")
}

// One agent forwards the pushes of another, in order.
func TestAHostThatDiesBehindARefusedPushSendsWhatAHealthyOneDoes(t *testing.T) {
	t.Parallel()
	var healthy, death agentWorld
	begin := func(w *agentWorld) (proxy, host *agent) {
		proxy = w.boot(15, "proxy")
		host = w.boot(15, "h")
		host.via = proxy
		w.pass(100)
		proxy.refused = true
		return proxy, host
	}
	busy, _ := begin(&healthy)
	healthy.pass(200)

	asBusy, dying := begin(&death)
	dying.powered = false
	death.pass(200)
	wantTwins(t, &healthy, &death)

	busy.refused = false
	asBusy.refused = false
	healthy.pass(60)
	death.pass(60)
	healthy.wantPages(t)
	death.wantPages(t, "firing Down h at 335")
}

// The Prometheus goes on sending its other job, and so does one that forwards for another. To end both would lose a page.
func TestAJobThatIsDroppedSendsWhatAnAgentThatDiesDoes(t *testing.T) {
	t.Parallel()
	var reload, death agentWorld
	reloaded := reload.boot(15, "stays", "h")
	reload.pass(100)
	reloaded.targets = reloaded.targets[:1] // The scrapes of a whole job stop without markers.
	reload.pass(400)

	forwarder := death.boot(15, "stays")
	dying := death.boot(15, "h")
	dying.via = forwarder
	death.pass(95)
	dying.powered = false
	death.pass(405)

	wantTwins(t, &reload, &death)
	death.wantPages(t, "firing Down h at 135")
}
