package spread

import (
	"context"
	"strings"
	"testing"
)

func TestAJobThatPanicsFailsOnlyItsQuery(t *testing.T) {
	err := Do(t.Context(), 4, func(i int) bool { return i > 0 }, nil, func(context.Context, int) error { panic("a bug") })
	if err == nil || !strings.Contains(err.Error(), "a bug") {
		t.Fatal(err)
	}
}
