package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/security/certs"
)

const defaultCADirectory = "driftproof-ca"

func newCertCommand() *cobra.Command {
	command := newGroupCommand("cert", "Create the certificates of a secured cluster", newCreateCACommand(), newCreateNodeCertCommand())
	command.Example = "  driftproof cert create-ca\n  driftproof cert create-node --cert-dir certs-a db-a.example.com 10.0.0.1"
	return command
}

func newCreateCACommand() *cobra.Command {
	command := &cobra.Command{Use: "create-ca", Short: "Create the certificate authority of one cluster", Args: requireArguments}
	directory := command.Flags().String("ca-dir", defaultCADirectory, "directory to create "+certs.CAFile+" and "+certs.CAKeyFile+" in")
	lifetime := addPositiveDurationFlag(command, "lifetime", certs.DefaultCALifetime, "how long the CA is valid")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := certs.CreateCA(*directory, *lifetime); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Created a CA in %s. Give %s to clients, and keep %s off the nodes.\n", *directory, certs.CAFile, certs.CAKeyFile)
		return err
	}
	return command
}

func newCreateNodeCertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create-node HOST...",
		Short: "Create or renew a node's certificate directory",
		Long: "Create or renew the directory for 'node --cert-dir'. List every DNS name and IP address by which the node is reached,\n" +
			"including the host of its --advertise. A running node reloads the directory by itself.",
		Args: requireArguments,
	}
	caDirectory := command.Flags().String("ca-dir", defaultCADirectory, "directory that 'cert create-ca' wrote")
	directory := command.Flags().String("cert-dir", "", "directory to write (required)")
	cobra.CheckErr(command.MarkFlagRequired("cert-dir"))
	lifetime := addPositiveDurationFlag(command, "lifetime", certs.DefaultNodeLifetime, "how long the certificate is valid")
	command.RunE = func(command *cobra.Command, hosts []string) error {
		if err := certs.CreateNode(*caDirectory, *directory, hosts, *lifetime); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s, %s and %s in %s. The key gives full access to the cluster.\n",
			certs.CAFile, certs.NodeFile, certs.NodeKeyFile, *directory)
		return err
	}
	return command
}
