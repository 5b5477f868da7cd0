package team

import (
	"encoding/json"
	"testing"
)

func TestAnUnreadableSelectorOfFormat6IsRestored(t *testing.T) {
	var p Policy
	saved := `{"Teams":[{"name":"cafe","selector":"{a=\"\ufffd\"}"}],"Drops":[{"selector":"{b=\"\ufffd\"}"}]}`
	if err := json.Unmarshal([]byte(saved), &p); err != nil {
		t.Fatal(err)
	}
	if _, err := p.Team("cafe").ConfineFor(t.Context(), "up"); err != nil {
		t.Error(err)
	}
	if matchers, err := ParseSelector(p.Drops()[0].Selector); err != nil || !p.HasDrop(Selector(matchers)) {
		t.Errorf("the drops are %v: %v", p.Drops(), err)
	}
}
