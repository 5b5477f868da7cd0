package main

import (
	"log/slog"

	"github.com/spf13/cobra"
)

// logging is the flags of a command that keeps a log.
type logging struct {
	level slog.Level
	json  bool
}

func newLogging(cmd *cobra.Command) *logging {
	l := &logging{}
	cmd.Flags().TextVar(&l.level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	// JSON is for a log pipeline that wants it, and off because logfmt is easier to read. Nothing was measured, and the journal has no entry on it.
	cmd.Flags().BoolVar(&l.json, "log-json", false, "log JSON in place of logfmt")
	return l
}

func (l *logging) logger(cmd *cobra.Command) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.level}
	logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
	if l.json {
		logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
	}
	slog.SetDefault(logger) // for libraries, and for credentials, which are loaded before there is a logger
	return logger
}
