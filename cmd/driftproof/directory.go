package main

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// timeOfDayPattern matches the colons that a local directory's name commonly has, as in 2027-01-09T21:00:00+01:00.
var timeOfDayPattern = regexp.MustCompile(`\d\d(:\d\d)+(\D|$)`)

// validateDirectory refuses a path that the operating system would take as a relative directory, although the caller meant a remote location or a stream.
// As for scp, a colon before the first slash marks a remote location.
func validateDirectory(parameter, path string) error {
	if path == "-" {
		return fmt.Errorf("%s is -, expected a local directory; standard input and output are not supported", parameter)
	}
	if first, _, _ := strings.Cut(path, "/"); strings.Contains(timeOfDayPattern.ReplaceAllString(first, ""), ":") {
		prefix, _, _ := strings.Cut(first, ":") // The rest may hold a password.
		return fmt.Errorf("%s is a URL or a remote path (%.32q...), expected a local or mounted directory; if that is the directory's name, start it with ./",
			parameter, prefix+":")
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
