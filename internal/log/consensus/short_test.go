package consensus_test

import (
	"testing"

	"vouch/tools/testkit"
)

func TestMain(m *testing.M) { testkit.RunShorter(m, "-seeds=6") }
