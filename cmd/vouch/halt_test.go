package main

import (
	"strings"
	"testing"

	"vouch/internal/wire/apiv1"
)

func TestTheLoserOfTwoFinalBackupsTellsOfTheWinnersHalt(t *testing.T) {
	said := afterFailure([]string{apiv1.HaltName("1", "/backups/winner")}, nil)
	if !strings.Contains(said, "/backups/winner") || !strings.Contains(said, "vouch resume") || strings.Contains(said, afterFailure(nil, nil)) {
		t.Error(said)
	}
}
