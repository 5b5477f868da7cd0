package rule

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMappingIsRefusedBeforeItsKeysAreComparedInPairs(t *testing.T) {
	for keys, want := range map[int]string{500: `mapping key "a" is already defined`, maxKeys + 1: "more than 10000 keys"} {
		_, err := Parse([]byte("groups:\n- name: g\n  labels:\n" + strings.Repeat("    a: b\n", keys)))
		if got := fmt.Sprint(err); len(got) > 200 || !strings.Contains(got, want) {
			t.Fatalf("%d keys give %d bytes: %.200s", keys, len(got), got)
		}
	}
}
