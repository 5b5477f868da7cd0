package uplink

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

func TestAnImportKeepsItsNotesAndWaitsForTheUpgrade(t *testing.T) {
	var u Uplink
	u.clusterFormat.Store(format.Mended - 1)
	for _, imported := range []bool{false, true} {
		b := batch.Batch{Producer: "h", Imported: imported}
		b.Samples.Add(labels.FromStrings("instance", "h"), []promql.FPoint{{T: 1}}, nil)
		b.Samples.Notes = []batch.Note{{T: 1, Interval: 15_000}}
		if taken := batch.Fits(u.forCluster([][]byte{b.AppendTo(nil)})[0], format.Mended-1); taken == imported {
			t.Errorf("imported is %t, and a cluster in the format before would take it: %t", imported, taken)
		}
	}
}
