package ruleapi

import (
	"net/http/httptest"
	"strings"
	"testing"

	"vouch/internal/ruler"
	"vouch/internal/server/api/call"
	"vouch/tools/testkit"
)

func TestAGroupsNameMayBeAsLongInAnyAlphabet(t *testing.T) {
	load := func(letter string) error {
		name := groupFileName(call.New(nil, httptest.NewRequest("POST", "/", nil)), strings.Repeat(letter, 25), strings.Repeat(letter, 25))
		_, err := new(ruler.Ruler).ParseAll(t.Context(), map[string][]byte{name: []byte("groups: []")})
		return err
	}
	if err := load("d"); err != nil {
		t.Fatal(err)
	}
	testkit.KnownIssue(t, "the-rulers-api-refuses-short-names", load("д"))
}
