package promjson

import (
	"testing"

	"github.com/prometheus/prometheus/promql"
)

func TestALargeVectorLeavesNoGrowingToAppend(t *testing.T) {
	const size = 4 << 20
	if got := cap(AppendData(make([]byte, size, size+100), make(promql.Vector, 100))); got < 2*size {
		t.Errorf("the buffer has %d bytes, so append has copied it in one piece", got)
	}
}
