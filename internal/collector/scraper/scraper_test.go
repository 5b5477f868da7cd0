package scraper

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestEveryJobHasASampleLimit(t *testing.T) {
	file := filepath.Join(t.TempDir(), "prometheus.yml")
	if err := os.WriteFile(file, []byte("scrape_configs: [{job_name: plain}, {job_name: large, sample_limit: 900000}]"), 0o644); err != nil {
		t.Fatal(err)
	}
	cfg, err := Load(file, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []uint{sampleLimit, 900_000} {
		if job := cfg.ScrapeConfigs[i]; job.SampleLimit != want {
			t.Errorf("job %s has the limit %d, want %d", job.JobName, job.SampleLimit, want)
		}
	}
}
