package main

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// urlPattern also matches a URL whose two slashes a path function has reduced to one.
var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.:_-]*:/`)

// validateDirectory refuses a path that the operating system would take as a relative directory, although the caller meant a URL or a stream.
func validateDirectory(parameter, path string) error {
	if path == "-" {
		return fmt.Errorf("%s is -, expected a local directory; standard input and output are not supported", parameter)
	}
	// The rest of a URL may hold a password.
	if scheme := urlPattern.FindString(strings.TrimSpace(path)); scheme != "" {
		return fmt.Errorf("%s is a URL (%.32s/...), expected a local or mounted directory; if that is the directory's name, start it with ./", parameter, scheme)
	}
	return nil
}

func isDirectoryFlag(flag *pflag.Flag) bool { return strings.HasSuffix(flag.Name, "dir") }

// validateDirectories checks the argument DIR and the directory flags of command.
func validateDirectories(command *cobra.Command, arguments []string) (err error) {
	if strings.HasSuffix(command.Use, " DIR") {
		err = validateDirectory("DIR", arguments[0])
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if isDirectoryFlag(flag) {
			err = cmp.Or(err, validateDirectory("--"+flag.Name, flag.Value.String()))
		}
	})
	return err
}
