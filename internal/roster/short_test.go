package roster

import (
	"testing"

	"vouch/tools/testkit"
)

func TestMain(m *testing.M) { testkit.RunShorter(m, "-queue-seeds=4", "-histories=50") }
