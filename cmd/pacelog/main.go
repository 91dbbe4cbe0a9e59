// Command pacelog is the server, its administration tool and its command-line client.
package main

import (
	"os"

	"pacelog/internal/cli"
)

func main() { os.Exit(cli.Execute()) }
