package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"
)

// openInput opens the file at path, or standard input if path is "-".
func openInput(command *cobra.Command, path string) (input io.Reader, closeInput func(), err error) {
	if path == "-" {
		return command.InOrStdin(), func() {}, nil
	}
	file, err := os.Open(path)
	return file, func() { _ = file.Close() }, err
}
