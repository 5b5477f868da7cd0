package store

import (
	"strings"
	"testing"

	"vouch/internal/wire/batch"
)

func TestAProducersNameIsBoundedBeforeTheLog(t *testing.T) {
	if _, err := headerOf(batch.Probe(strings.Repeat("a", batch.MaxProducerBytes+1))); err == nil {
		t.Error("it was let in")
	}
}
