package main

import (
	"context"
	"os"
	"os/exec"
	"syscall"
)

// atDesktop is true if a person has typed the command, and has a screen to show a page on.
func atDesktop() bool {
	out, err := os.Stdout.Stat()
	return err == nil && out.Mode()&os.ModeCharDevice != 0 && os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != ""
}

// openBrowser says nothing if it fails, as the address has been printed.
func openBrowser(ctx context.Context, url string) {
	cmd := exec.CommandContext(ctx, "xdg-open", url)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Ctrl-C is not meant for the browser.
	cmd.Run()
}
