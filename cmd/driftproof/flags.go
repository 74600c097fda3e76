package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	endpointsVariable = "DRIFTPROOF_ENDPOINTS"
	defaultEndpoint   = "127.0.0.1:7400"
	defaultTimeout    = wire.DefaultTimeout
)

// endpointsFlag is --endpoints, with the credentials for them.
type endpointsFlag struct {
	text string
	credentialFlags
}

func addEndpointsFlag(command *cobra.Command) *endpointsFlag {
	flag := &endpointsFlag{}
	command.Flags().StringVar(&flag.text, "endpoints", "",
		"comma-separated gRPC addresses of any nodes (default $"+endpointsVariable+", else "+defaultEndpoint+")")
	flag.addTo(command)
	return flag
}

// resolveAddresses returns the addresses in the flag, else in the environment, else the default.
func (f *endpointsFlag) resolveAddresses() ([]string, error) {
	addresses := strings.Split(cmp.Or(f.text, os.Getenv(endpointsVariable), defaultEndpoint), ",")
	for index, address := range addresses {
		addresses[index] = strings.TrimSpace(address)
		if _, port, err := net.SplitHostPort(addresses[index]); err != nil || port == "" || strings.Contains(address, "/") {
			return nil, fmt.Errorf("endpoint %q in --endpoints or $%s is not HOST:PORT", address, endpointsVariable)
		}
	}
	return addresses, nil
}

// outputFormat is the value of --output.
type outputFormat string

const (
	outputTable outputFormat = "table"
	outputJSON  outputFormat = "json"
)

func addOutputFlag(command *cobra.Command) *outputFormat {
	format := outputTable
	command.Flags().VarP(&format, "output", "o", "output format")
	return &format
}

func (f *outputFormat) String() string { return string(*f) }
func (f *outputFormat) Type() string   { return "table|json" }

func (f *outputFormat) Set(text string) error {
	format := outputFormat(text)
	if format != outputTable && format != outputJSON {
		return errors.New("expected table or json")
	}
	*f = format
	return nil
}

// positiveDuration is the value of a duration flag that must be above zero.
type positiveDuration time.Duration

// addPositiveDurationFlag adds a duration flag that refuses zero and negative values.
func addPositiveDurationFlag(command *cobra.Command, name string, defaultValue time.Duration, usage string) *time.Duration {
	command.Flags().Var((*positiveDuration)(&defaultValue), name, usage)
	if defaultValue == 0 {
		command.Flag(name).DefValue = "" // The help would show "(default 0s)", which the flag refuses.
	}
	return &defaultValue
}

func addTimeoutFlag(command *cobra.Command, defaultValue time.Duration) *time.Duration {
	return addPositiveDurationFlag(command, "timeout", defaultValue, "deadline of each request")
}

func (d *positiveDuration) String() string { return time.Duration(*d).String() }
func (d *positiveDuration) Type() string   { return "duration" }

func (d *positiveDuration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 500ms, 5s or 1h; the largest unit is h")
	}
	*d = positiveDuration(duration)
	return nil
}

// timestampValue is the value of a timestamp flag.
type timestampValue struct {
	given kvclient.OptionalTimestamp
	// encoded == given.Encode().
	encoded hlc.Timestamp
	// offset is nil unless the flag is relative.
	offset *time.Duration
}

// addTimestampFlag adds a flag that takes a decimal timestamp, an RFC 3339 time, or a negative
// duration from now such as -5m. The result is 0 if and only if the flag is absent.
// A relative one has its final value only within runConnected.
func addTimestampFlag(command *cobra.Command, name, usage string) *hlc.Timestamp {
	value := &timestampValue{}
	command.Flags().Var(value, name, usage+" (decimal, RFC 3339, or relative such as -5m)")
	return &value.encoded
}

func (v *timestampValue) String() string { return v.given.Value.String() }
func (v *timestampValue) Type() string   { return "timestamp" }

func (v *timestampValue) Set(text string) error {
	if !strings.HasPrefix(text, "-") {
		timestamp, err := hlc.Parse(text)
		if err != nil {
			return fmt.Errorf("%w; give a time such as 2027-01-31T00:00:00Z, or a negative duration such as -5m", err)
		}
		v.offset = nil
		v.setTimestamp(timestamp)
		return nil
	}
	offset, err := time.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("relative timestamp %.64q is not a negative duration such as -5m", text)
	}
	v.offset = &offset
	v.setTimestamp(hlc.FromTime(time.Now().Add(offset)))
	return nil
}

func (v *timestampValue) setTimestamp(timestamp hlc.Timestamp) {
	v.given = kvclient.Explicit(timestamp)
	v.encoded = v.given.Encode()
}

// formatError returns the text of command's error, with its timestamp flags as they were given.
func formatError(command *cobra.Command, err error) string {
	text := err.Error()
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value, isTimestamp := flag.Value.(*timestampValue); isTimestamp {
			text = value.given.CorrectText(text)
		}
	})
	return text
}
