package clock

import (
	"os"
	"sync"
)

// MachineID is the same for all processes of this machine until it reboots. Containers share their boot, and clones their name.
var MachineID = sync.OnceValue(func() string {
	name, _ := os.Hostname() // Without it, the boot will do.
	return name + ReadUptime().Boot
})
