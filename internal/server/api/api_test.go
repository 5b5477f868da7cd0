package api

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
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/certificate"
	"vouch/internal/clock"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/ruler"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// The endpoints themselves are tested on real servers, in tools/e2e.

func fullCertificate() *certificate.Certificate {
	return &certificate.Certificate{
		Source: certificate.Summary, Refused: refusal.Stale, Plan: 12, Cut: "AbC", Watermark: 1798761600.25, MaxStaleness: 60,
		Error: certificate.Bound{Kind: certificate.Relative, Bound: 0.01, Confidence: 1},
		Producers: certificate.Producers{Required: 4997, Repaired: 2, AbsentCount: 3,
			Absent: []certificate.Absent{{ID: "host\"17", Through: 1798761540.2, State: "down"}, {}}},
		WithheldCount: 2,
		Withheld:      []certificate.Withheld{{Labels: map[string]string{"z": "{", "depot": "d7"}, From: 1, To: 2, Coverage: 0.4}, {Labels: map[string]string{}}},
		Checks:        []certificate.Check{{Name: "plan", OK: true}, {Name: "fresh", Detail: "late\n"}},
	}
}

func TestCertificateIsWhatItsTagsSay(t *testing.T) {
	for _, c := range []*certificate.Certificate{fullCertificate(), {}} {
		want, err := json.Marshal(c)
		if err != nil {
			t.Fatal(err)
		}
		if got, want := string(appendCertificate(nil, c)), strings.ReplaceAll(string(want), "null", "[]"); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func BenchmarkCertificate(b *testing.B) {
	c := &certificate.Certificate{Source: certificate.Summary, Cut: strings.Repeat("c", 48), Watermark: 1798761600, Error: certificate.NoError}
	for name := range strings.FieldsSeq("plan labels range complete fresh sequence accuracy") {
		c.Checks = append(c.Checks, certificate.Check{Name: name, OK: true})
	}
	b.Run("append", func(b *testing.B) {
		var buf []byte
		for b.Loop() {
			buf = appendCertificate(buf[:0], c)
		}
	})
	b.Run("reflect", func(b *testing.B) {
		for b.Loop() {
			json.Marshal(c)
		}
	})
}

func TestStatusOfEachFailure(t *testing.T) {
	f := func(err error, status int, kind, retryAfter string) {
		t.Helper()
		w := httptest.NewRecorder()
		classify(fmt.Errorf("wrapped: %w", err)).send(&call{w: w, r: httptest.NewRequest("GET", "/", nil)}, fullCertificate())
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
	f(badRequest("x"), 400, "bad_data", "")
	f(io.ErrUnexpectedEOF, 422, "execution", "")
}

func TestGzipOnlyIfAsked(t *testing.T) {
	for accepted, want := range map[string]bool{"": false, "identity": false, "gzip": true, "br, gzip;q=0.5": true, "gzip; q=0": false, "x-gzipped": false} {
		if acceptsGzip(accepted) != want {
			t.Errorf("acceptsGzip(%q) = %v", accepted, !want)
		}
	}
}

// starting is a server that never gets any further.
type starting struct{ peer Peer }

func (*starting) Backend() *Backend    { return nil }
func (*starting) Ready() bool          { return false }
func (*starting) Status() apiv1.Status { return apiv1.Status{} }
func (s *starting) Peers() []Peer      { return []Peer{s.peer} }

func TestARequestMakesOneHopAtMost(t *testing.T) {
	node := &starting{}
	a := New(Config{Node: node, Defaults: query.Defaults(), Timeout: changeTimeout, Registry: prometheus.NewRegistry()})
	hops := make(chan string, 10)
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hops <- r.RequestURI
		a.ServeHTTP(w, r) // It believes, as we do, that the other one is ready.
	}))
	defer peer.Close()
	node.peer = Peer{URL: peer.URL, Alive: t.Context()}

	r, w := httptest.NewRequest("POST", "/api/v1/query?max_staleness=7", strings.NewReader("query=up")), httptest.NewRecorder()
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	a.ServeHTTP(w, r)
	if w.Header().Get(apiv1.RefusedHeader) != "unavailable" {
		t.Errorf("a gateway cannot tell that another server may do better: %v", w.Header())
	}
	if len(hops) != 1 || w.Code != 503 || !strings.Contains(w.Body.String(), `"refused":"unavailable","plan":0,"watermark":0,"max_staleness":7`) {
		t.Errorf("after %d hops: %d %s", len(hops), w.Code, w.Body)
	}
}

func TestFormsAndTimesThatPrometheusTakes(t *testing.T) {
	c := posted("")
	c.r.Header.Set("Content-Type", "multipart/form-data; boundary=b")
	c.body = []byte("--b\r\nContent-Disposition: form-data; name=\"query\"\r\n\r\n1+1\r\n--b--\r\n")
	if p := c.params(); p.err != nil || p.Get("query") != "1+1" {
		t.Errorf("the form is %v, %v", p.Values, p.err)
	}
	for text, want := range map[string]int64{"-292273086-05-16T16:47:06Z": -apiv1.Farthest, "292277025-08-18T07:12:54.999999999Z": apiv1.Farthest} {
		if got, err := apiv1.ParseTime(text); got != want {
			t.Errorf("%s is %d, %v", text, got, err)
		}
	}
}

// cutOff is one of two servers.
type cutOff struct{ starting }

func (*cutOff) Status() apiv1.Status { return apiv1.Status{Servers: make([]apiv1.ServerStatus, 2)} }

func TestACutIsGoneOnlyIfAPeerSaysSoToo(t *testing.T) {
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"certificate":{"refused":"cut_expired"}}`, http.StatusUnprocessableEntity)
	}))
	a := New(Config{Node: &cutOff{starting{Peer{URL: peer.URL, Alive: t.Context()}}}, Registry: prometheus.NewRegistry()})
	gone := func() bool {
		c := &call{w: httptest.NewRecorder(), r: httptest.NewRequest("GET", "/api/v1/query", nil)}
		return !a.forwardOldCut(t.Context(), c) && !a.peersMayKeepCut(c)
	}
	if !gone() {
		t.Error("the peer lacks it too, and it is not gone")
	}
	peer.Close()
	if gone() {
		t.Error("it is gone, though no peer could be asked")
	}
}

// BenchmarkSend replies with a panel of about 40 KB over loopback. The time includes the client's.
func BenchmarkSend(b *testing.B) {
	rng, panel := rand.New(rand.NewPCG(1, 0)), []byte{}
	for t := int64(0); len(panel) < 40_000; t++ {
		panel = append(promjson.AppendPoint(panel, 1798761600000+15000*(t%240), 1000*rng.Float64()), ',')
	}
	server := httptest.NewServer(handle(func(c *call) error {
		c.send(http.StatusOK, jsonType, panel)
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

// serving is a server that has only an engine.
type serving struct {
	starting
	backend Backend
}

func (s *serving) Backend() *Backend { return &s.backend }
func (*serving) Ready() bool         { return true }

func TestAQueryIsDatedAgainIfTheServerLearnsThatItHasSlept(t *testing.T) {
	c := clock.NewCollector(func() (wall, monotonic time.Duration) { return 1000 * time.Second, 0 })
	waking := func() *plan.Plan { c.Follow(4600_000, 0); return new(plan.Plan) }
	node := &serving{backend: Backend{Ruler: new(ruler.Ruler), Engine: query.New(query.Config{Plan: waking, Now: c.Now})}}
	a := New(Config{Node: node, Clock: c, Defaults: query.Defaults(), Timeout: time.Hour, Registry: prometheus.NewRegistry()})
	w := httptest.NewRecorder()
	a.ServeHTTP(w, httptest.NewRequest("GET", "/api/v1/query?query=time()", nil))
	if !strings.Contains(w.Body.String(), `"result":[4600,"4600"]`) {
		t.Errorf("it answers %s", w.Body)
	}
}
