package call

import (
	"encoding/json"
	"strings"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/wire/refusal"
)

func fullCertificate() *certificate.Certificate {
	return &certificate.Certificate{
		Source: certificate.Summary, Refused: refusal.Stale, Plan: 12, Cut: "AbC", Watermark: 1798761600.25, MaxStaleness: 60,
		Error: certificate.Bound{Kind: certificate.Relative, Bound: 0.01, Confidence: 1},
		Producers: certificate.Producers{Required: 4997, Repaired: 2, Evidence: certificate.Grades{Attested: 4000, Scraped: 990, Inferred: 7}, AbsentCount: 3,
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
