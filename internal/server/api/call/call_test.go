package call

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

func TestStatusOfEachFailure(t *testing.T) {
	f := func(err error, status int, kind, retryAfter string) {
		t.Helper()
		w := httptest.NewRecorder()
		Classify(fmt.Errorf("wrapped: %w", err)).Send(&Call{W: w, R: httptest.NewRequest("GET", "/", nil)}, fullCertificate())
		start := fmt.Sprintf(`{"status":"error","errorType":%q,"error":"`, kind)
		if w.Code != status || !strings.HasPrefix(w.Body.String(), start) || !json.Valid(w.Body.Bytes()) || w.Header().Get("Retry-After") != retryAfter {
			t.Errorf("%v: got %d %v %s", err, w.Code, w.Header(), w.Body)
		}
	}
	f(refusal.New(refusal.Stale, "x"), 503, "unavailable", "")
	f(refusal.New(refusal.Accuracy, "x").ForGood(), 422, "execution", "")
	f(refusal.New(refusal.Overloaded, "x"), 429, "unavailable", "1")
	f(context.DeadlineExceeded, 503, "timeout", "")
	f(context.Canceled, 499, "canceled", "")
	f(BadRequest("x"), 400, "bad_data", "")
	f(io.ErrUnexpectedEOF, 422, "execution", "")
}

func TestGzipOnlyIfAsked(t *testing.T) {
	for accepted, want := range map[string]bool{"": false, "identity": false, "gzip": true, "br, gzip;q=0.5": true, "gzip; q=0": false, "x-gzipped": false} {
		if acceptsGzip(accepted) != want {
			t.Errorf("acceptsGzip(%q) = %v", accepted, !want)
		}
	}
}

// BenchmarkSend replies with a panel of about 40 KB over loopback. The time includes the client's.
func BenchmarkSend(b *testing.B) {
	rng, panel := rand.New(rand.NewPCG(1, 0)), []byte{}
	for t := int64(0); len(panel) < 40_000; t++ {
		panel = append(promjson.AppendPoint(panel, 1798761600000+15000*(t%240), 1000*rng.Float64()), ',')
	}
	server := httptest.NewServer(Handle(func(c *Call) error {
		c.Send(http.StatusOK, JsonType, panel)
		return nil
	}))
	defer server.Close()
	for _, coding := range []string{"identity", "gzip"} {
		b.Run(coding, func(b *testing.B) {
			req, _ := http.NewRequest("GET", server.URL, nil)
			req.Header.Set("Accept-Encoding", coding)
			for b.Loop() {
				resp, err := server.Client().Do(req)
				if err != nil {
					b.Fatal(err)
				}
				n, _ := io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
				b.ReportMetric(float64(n), "B/reply")
			}
		})
	}
}
