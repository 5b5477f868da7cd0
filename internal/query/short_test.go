package query_test

import (
	"testing"

	"vouch/tools/testkit"
)

func TestMain(m *testing.M) { testkit.RunShorter(m, "-seeds=1") }
