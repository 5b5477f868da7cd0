package shardlog

import (
	"fmt"
	"slices"
	"testing"
)

func TestEveryFounderOpensWithThePlacementByZones(t *testing.T) {
	t.Parallel()
	configs := testConfigs(t, 4, "s")
	for i := range configs {
		configs[i].Members = slices.Clone(configs[i].Members)
		configs[i].Members[i].Zone = fmt.Sprint("z", max(1, i)) // The first two share one.
	}
	want := []string{configs[0].Name, configs[2].Name, configs[3].Name}
	for _, l := range openAll(t, configs) {
		if owners := slices.Sorted(slices.Values(l.Owners("s"))); !slices.Equal(owners, want) || len(l.Placement().Zones()) != 3 {
			t.Errorf("%s has %+v", l.cfg.Name, l.Placement())
		}
	}
}
