package query_test

import "testing"

func TestASiblingThatWasDownAllAlongDoesNotEndARemovedTargetsUp(t *testing.T) {
	const up, x, down = "up{instance='a',job='j',path='a'} ", "\nx{instance='a',job='j',path='a'} ", "up{instance='a',job='j',path='b'} 0"
	s := newScene(t)
	for at := 30; at <= 90; at += 15 {
		s.pushAt(up+"1"+x+"1", at)
		s.pushAt(down, at+5)
	}
	s.pushAt(down, 110)
	s.until(122)
	s.send(&sender{}, 105, up+"stale"+x+"stale")
	s.pushAt(down, 125, 140, 155)
	for at, want := range map[int]string{94: "1", 95: "1", 104: "1", 105: "0"} {
		s.want(`max(up)`, at, want)
	}
}
