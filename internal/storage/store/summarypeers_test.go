package store

import (
	"slices"
	"testing"
)

func TestADeadWritersShardsAreDividedAmongTheOthers(t *testing.T) {
	triples := [][]string{{"a", "b", "c"}, {"d", "e", "f"}}
	owners := func(shard int) []string {
		triple, first := triples[shard%2], shard/2%3
		return slices.Concat(triple[first:], triple[:first])
	}
	for _, dead := range slices.Concat(triples...) {
		writes := map[string]int{}
		for shard := range 12 {
			alive := slices.DeleteFunc(preferredWriters(shard, owners), func(name string) bool { return name == dead })
			if writes[alive[0]]++; writes[alive[0]] > 3 {
				t.Fatalf("without %s, the servers write %v", dead, writes)
			}
		}
	}
}
