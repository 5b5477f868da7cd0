package alerts_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestWhatIsWithheldFromAnotherRulerRaisesATicket(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--alertmanager", "http://"+p.address)
	keepPushing(t, c, labels.FromStrings("__name__", "load", "instance", "a", "depot", "a"))
	ask := func(header ...string) error {
		reply, err := harness.Do(t.Context(), http.MethodGet, c.Push[0]+"/api/v1/query?query=sum+by+(depot)(load)", nil, header...)
		if err == nil && !strings.Contains(reply.Text, `"withheld_count":1`) {
			err = fmt.Errorf("nothing is withheld: %s", reply.Text)
		}
		return err
	}
	dark := labels.FromStrings("__name__", "load", "instance", "b", "depot", "b")
	for range 5 {
		harness.Eventually(t, func() error {
			return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: dark, T: time.Now().UnixMilli(), V: 1})
		})
		time.Sleep(200 * time.Millisecond)
	}
	harness.Eventually(t, func() error { return ask() })
	harness.Must(t, says(p.heard(), "!VouchOtherRulerBlind"))
	harness.Must(t, ask("FromAlert", "true"))
	p.awaitLabels(t, "alertname:VouchOtherRulerBlind severity:ticket")
}
