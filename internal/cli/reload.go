package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// watchReloads returns a node's logger, whose level follows config.toml at each SIGHUP, and a
// channel that holds a signal after each.
func watchReloads(command *cobra.Command, loaded *home.Home) (*slog.Logger, <-chan struct{}) {
	level, hangups, reloads := new(slog.LevelVar), make(chan os.Signal, 1), wakeup.New()
	level.Set(loaded.Config.LogLevel.Level)
	// The outcome of a reload is logged at any level.
	reloadLogger := newLogger(command, slog.LevelInfo)
	signal.Notify(hangups, syscall.SIGHUP)
	go func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-hangups:
			}
			reloadConfig(loaded.Directory, loaded.Config, level, reloadLogger)
			reloads.Notify()
		}
	}(command.Context())
	return newLogger(command, level), reloads
}

func reloadConfig(directory string, running *home.Config, level *slog.LevelVar, logger *slog.Logger) {
	config, err := home.ReadConfig(directory)
	if err != nil {
		logger.Error("cannot reload the configuration, keeping the running one", "error", err)
		return
	}
	level.Set(config.LogLevel.Level)
	logger.Info("reloaded the configuration", "log_level", level.Level())
	config.LogLevel = running.LogLevel
	var changedKeys []string
	for field, value := range reflect.ValueOf(*config).Fields() {
		if !reflect.DeepEqual(value.Interface(), reflect.ValueOf(*running).FieldByIndex(field.Index).Interface()) {
			changedKeys = append(changedKeys, strings.ToLower(field.Name))
		}
	}
	if len(changedKeys) > 0 {
		logger.Warn("some changes in the configuration need a restart", "tables", changedKeys)
	}
}
