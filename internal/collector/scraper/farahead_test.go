package scraper

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/tools/testkit"
)

// datedPage has the series that a loop renames, respells or drops.
const datedPage = `bare 1 @
x{job="theirs",exported_job="too",a="q\"{ }"} 1 @
upper{AZ="upper",b="c"} 1 @
pushed{instance="other"} 1 @
{"a.b","c.d"="é"} 1 @
unwanted 1 @
# TYPE h histogram
h_bucket{AZ="z",le="1"} 1 @
h_bucket{AZ="z",le="+Inf"} 1 @
h_sum{AZ="z"} 1 @
h_count{AZ="z"} 1 @
# TYPE s summary
s{quantile="1"} 1 @
s_sum 1 @
s_count 1 @
`

// This runs the library's own loop, since it rests on what that logs.
func TestSeriesThatHaveAlwaysBeenOverTenMinutesAheadAreNamedByTheirLabels(t *testing.T) {
	for _, protocol := range []config.ScrapeProtocol{config.PrometheusProto, config.OpenMetricsText1_0_0, config.PrometheusText0_0_4} {
		for _, honor := range []bool{false, true} {
			t.Run(fmt.Sprint(protocol, "/", honor), func(t *testing.T) {
				t.Parallel()
				var ahead atomic.Int64
				ahead.Store(time.Hour.Milliseconds())
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					parser, format := expfmt.NewTextParser(model.UTF8Validation), expfmt.NegotiateAccept(r.Header, expfmt.DefaultOpenMetricsAcceptedFormats()...)
					families, _ := parser.TextToMetricFamilies(strings.NewReader(strings.ReplaceAll(datedPage, "@", fmt.Sprint(time.Now().UnixMilli()+ahead.Load()))))
					w.Header().Set("Content-Type", string(format))
					out := expfmt.NewEncoder(w, format)
					for _, family := range families {
						_ = out.Encode(family) // The series are counted below.
					}
					_ = out.(expfmt.Closer).Close()
				}))
				defer server.Close()
				s, cluster := runScraper(t, fmt.Sprintf(`{global: {external_labels: {site: s}}, scrape_configs: [{job_name: j, scrape_interval: 200ms,
  scrape_protocols: [%s], honor_labels: %t, static_configs: [{targets: [%q]}],
  metric_relabel_configs: [{source_labels: [__name__], regex: unwanted, action: drop}, {source_labels: [b], target_label: copy}]}]}`, protocol, honor, server.Listener.Addr()))
				dated := func(is func(*target, *series) bool) (names []string) {
					s.sink.mu.Lock()
					defer s.sink.mu.Unlock()
					for _, target := range s.sink.targets {
						target.mu.Lock()
						for l, state := range target.series {
							if state.stamped > 0 && is(target, state) {
								names = append(names, l.String())
							}
						}
						target.mu.Unlock()
					}
					slices.Sort(names)
					return names
				}
				var named, saved []string
				eventually := testkit.Within(time.Minute)
				eventually(t, "the series are named", func() bool {
					named = dated(func(t *target, s *series) bool { return s.ahead == t.last })
					return strings.Contains(fmt.Sprint(named), "copy") && cluster.Named(server.Listener.Addr().String()) != ""
				})
				ahead.Store(time.Second.Milliseconds())
				eventually(t, "they are saved", func() bool {
					saved = dated(func(t *target, s *series) bool { return s.seen == t.last })
					return len(saved) > 0
				})
				if len(saved) != 12 || !slices.Equal(named, saved) {
					t.Errorf("named:\n%s\nsaved:\n%s", strings.Join(named, "\n"), strings.Join(saved, "\n"))
				}
			})
		}
	}
}

func runScraper(t *testing.T, text string) (*Scraper, *shardtest.Cluster) {
	logger, cluster := slog.New(slog.DiscardHandler), shardtest.New(t, "instance")
	cfg, err := config.Load(text, logger)
	if err != nil {
		t.Fatal(err)
	}
	sp, err := spool.Open(t.TempDir(), 1<<20, 0, logger)
	if err != nil {
		t.Fatal(err)
	}
	streams := stream.Start(cluster, sp, logger)
	ctx, cancel := context.WithCancel(t.Context())
	s, err := New(ctx, cfg, streams, Settings{ProducerLabel: "instance", Dir: t.TempDir(), Logger: logger})
	var wg sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		wg.Wait()
		streams.Stop(0)
	})
	if err != nil {
		t.Fatal(err)
	}
	wg.Go(func() { _ = s.Run() })
	return s, cluster
}
