package worlds

import "testing"

func TestWhatAnotherSendersMarkerHidesIsNamed(t *testing.T) {
	if err := firstFailure(t, "replica:ee replica:of,phase=7,lag=25"); err != nil {
		t.Error(err)
	}
}
