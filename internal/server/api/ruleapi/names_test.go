package ruleapi

import (
	"net/http/httptest"
	"strings"
	"testing"

	"vouch/internal/ruler"
	"vouch/internal/server/api/call"
)

func TestAGroupsNameMayBeAsLongInAnyAlphabet(t *testing.T) {
	load := func(letter string) error {
		name := groupFileName(call.New(nil, httptest.NewRequest("POST", "/", nil)), strings.Repeat(letter, 120), strings.Repeat(letter, 120))
		_, err := new(ruler.Ruler).ParseAll(t.Context(), map[string][]byte{name: []byte("groups: []")})
		return err
	}
	for _, letter := range []string{"d", "д", "倉", "%", "/"} {
		if err := load(letter); err != nil {
			t.Errorf("%s: %v", letter, err)
		}
		if load(letter+letter) == nil {
			t.Errorf("a name of 480 times %s is taken", letter)
		}
	}
}
