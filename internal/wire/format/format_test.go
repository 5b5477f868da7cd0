package format

import (
	"fmt"
	"strings"
	"testing"
)

func TestACollectorIsToldWhichSideToUpgrade(t *testing.T) {
	for written, want := range map[int]string{3: "upgrade the collector", 4: "<nil>", 5: "<nil>", Current: "<nil>", Current + 1: "upgrade the servers first"} {
		if got := fmt.Sprint(CheckWriter(written, Current)); !strings.HasSuffix(got, want) {
			t.Errorf("format %d gets %q, want %q", written, got, want)
		}
	}
}
