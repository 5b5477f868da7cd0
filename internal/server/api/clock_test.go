package api

import (
	"encoding/json"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire/batch"
)

// Peers read 1 MiB of a server's directory, which has these names, and take a server whose directory is longer for unreachable.
func TestHostsWithWrongClocksAreReportedUnderShortNames(t *testing.T) {
	a := &API{Config: Config{Clock: clock.NewServer("a", func() (wall, monotonic time.Duration) { return time.Hour, 0 })}}
	for i := range 100 {
		c := &call{r: httptest.NewRequest("POST", "/", nil)}
		c.r.Header.Set(batch.SkewHeader, "1h")
		b := batch.Batch{Producer: strconv.Itoa(i) + strings.Repeat("<", batch.MaxProducerBytes-2), Kind: batch.Open} // JSON takes six bytes for each.
		a.noteSkew(c, [][]byte{b.AppendTo(nil)}, []batch.Verdict{{Outcome: batch.Saved}})
	}
	hosts := a.Clock.OwnHosts()
	if text, _ := json.Marshal(hosts); len(hosts) == 0 || len(text) > 64<<10 {
		t.Errorf("%d hosts take %d bytes", len(hosts), len(text))
	}
}
