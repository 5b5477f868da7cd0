package ruler

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/tools/testkit"
)

// differs returns nil if two lists are the same.
func differs[T comparable](got []T, want ...T) error {
	if slices.Equal(got, want) {
		return nil
	}
	return fmt.Errorf("got %v, want %v", got, want)
}

func TestAHostThatDiesAsAnotherOfItsKindIsAddedPages(t *testing.T) {
	t.Parallel()
	pods := []pod{{name: "dead", runs: span{-1000, 0}}, {name: "added", runs: span{-60, 1000}}}
	_, told := watchPods(t, pods, 120, hostDown)
	testkit.KnownIssue(t, "a-newcomer-hides-a-death", differs(told, "firing Down dead at 45"))
}

func TestABareRangeOfARecordedNameHasWhatWasSent(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: sum(x), labels: {site: hq}}]}]`)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `x{instance="h"} 1 1`+"\n"+`r{site="edge"} 41 41`)...)
	a := must(d.Ask(`r[1m]`, querytest.At(epoch)))
	if len(a.Warnings) == 0 && len(engine.ToMatrix(a.Value)) != 2 {
		t.Errorf("%v is clean", a.Value)
	}
	testkit.KnownIssue(t, "ranges-of-recorded-and-sent-series", differs([]int{len(engine.ToMatrix(a.Value))}, 2))
}

func TestAServerThatIsCutOffKeepsQuietThoughNoAlertFires(t *testing.T) {
	testkit.KnownIssue(t, "a-cut-off-server-pages-for-the-others", differs([]bool{pagesWhenCutOff(t, "vector(1) > 1", false)}, false))
}

func TestAnAlertThatEndedLongBeforeItsRuleCaughtUpIsSent(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", fmt.Sprintf("groups: [{name: g, rules: [{alert: Early, expr: vector(time()) < %d}]}]", epoch/1000+120))
	d.Advance(20 * time.Minute)
	d.catchUp()
	if len(d.ledger.Ended) != 1 {
		t.Fatalf("the history has %v", d.ledger.Ended)
	}
	testkit.KnownIssue(t, "an-alert-long-over-is-not-sent", differs(d.told, "firing Early ", "resolved Early "))
}

func TestAPushedTargetThatDiesPagesHalfAMinuteAfterItsScrapeWasDue(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(240, 60, hostUp)
	s.until(240+60+45, 0, "")
	testkit.KnownIssue(t, "dead-pushed-targets-page-late", differs([]int{len(s.heard)}, 1))
}

func TestOneMissingHostRaisesNoAlertThatNeedsRawSamplesThoughTheyAreBusy(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, "alerts-that-cannot-be-confirmed", differs([]bool{afterWaiting(t, time.Minute, slowly, dropFromRawSamples)}, false))
}

func TestALongQueueOfQuickConfirmationsHoldsNoPageUp(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, "quick-confirmations-delay-pages", differs([]bool{afterWaiting(t, time.Minute, 0, dropFromRawSamples)}, true))
}

// The edge's only external label is one that the hosts here have too.
func TestARuleSeesTheResultsOfAnEdgeThatSharesItsLabels(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 0, func(_ int64, say func(string, ...any)) {
		say("x{instance='h',region='eu',site='hq'} 1\nr{region='eu'} 40")
	}, `record: r, expr: sum(x)`, `alert: High, expr: r > 10`)
	testkit.KnownIssue(t, "an-edge-that-looks-like-a-copy", differs(told, "firing High at -105"))
}

func TestBothEpisodesOfAnAlertInOneCatchUpAreSent(t *testing.T) {
	posted := make(chan []notifier.Alert, 100)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []notifier.Alert
		must(0, json.NewDecoder(r.Body).Decode(&alerts))
		posted <- alerts
	}))
	defer endpoint.Close()
	d := newDesk(t, epoch)
	d.cfg.Name, d.opened, d.alerting = "a", time.Now(), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
	s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender())}
	defer s.sender.close()
	d.load("f", `groups: [{name: g, rules: [{alert: High, expr: x > 0}]}]`)
	for _, x := range []int{1, 0, 1, 0} {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprint(`x{instance="h"} `, x))...)
	}
	d.catchUp()
	if len(d.ledger.Ended) != 2 {
		t.Fatalf("the history has %v", d.ledger.Ended)
	}
	d.record(alert.Record{Server: "a"})
	d.confirmed.Store(int64(time.Since(d.opened) + time.Hour)) // However slow this machine is.
	s.round(t.Context(), time.UnixMilli(d.Now()))
	var starts []int64
	for _, a := range <-posted {
		starts = append(starts, (a.StartsAt.UnixMilli()-epoch)/1000)
	}
	if !slices.Contains(starts, 45) {
		t.Errorf("the last episode is not among %v", starts)
	}
	testkit.KnownIssue(t, "two-episodes-in-one-catch-up", differs(starts, 15, 45))
}

func TestAnAlertThatBeginsAndEndsJustAfterTheNotifyingServerDiesIsSentAsFiring(t *testing.T) {
	d := newDesk(t, epoch)
	d.briefly("1s", 1)
	d.record(alert.Record{Server: "0"}) // It notifies, and this is its last heartbeat.
	for range 4 {
		d.Advance(time.Second)
		d.catchUp()
	}
	alerts := d.firstPost()
	if len(alerts) != 1 {
		t.Fatalf("the next server posts %v", alerts)
	}
	var symptom error
	if alerts[0].ResolvedAt(time.UnixMilli(d.Now())) {
		symptom = fmt.Errorf("the first that Alertmanager hears of %s is its end", alerts[0].Labels)
	}
	testkit.KnownIssue(t, "a-short-alert-while-the-notifier-changes", symptom)
}
