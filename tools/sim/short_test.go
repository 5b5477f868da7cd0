package sim

import (
	"testing"

	"vouch/tools/testkit"
)

func TestMain(m *testing.M) { testkit.RunShorter(m, "-seeds=8", "-fleets=2") }
