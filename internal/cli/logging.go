package cli

import "log/slog"

// logging holds the flags of the commands that run a server.
type logging struct {
	LogLevel  slog.Level `env:"KEELSON_LOG_LEVEL" default:"info" help:"debug, info, warn or error."`
	LogFormat string     `env:"KEELSON_LOG_FORMAT" default:"text" enum:"text,json" help:"text or json."`
}

func (l logging) logger(console *Console) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.LogLevel}
	if l.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(console.Err, options))
	}
	return slog.New(slog.NewTextHandler(console.Err, options))
}
