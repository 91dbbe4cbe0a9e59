package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

func newUserCommand() *cobra.Command {
	return newParentCommand("user", "Manage the users of the Kafka and HTTP listeners",
		newPasswordCommand(&cobra.Command{
			Use:     "create NAME",
			Short:   "Create a user, who has no right until 'pacelog acl add' grants one",
			Example: "  pacelog user create truck-17\n  pacelog user create pipeline --new-password-file secret.txt",
		}, "Created user %s.", (*api.Client).CreateUser),
		newUserImportCommand(), newUserListCommand(),
		newPasswordCommand(&cobra.Command{
			Use:     "rotate USER",
			Short:   "Replace a user's password",
			Example: "  pacelog user rotate truck-17",
		}, "Replaced the password of user %s.", (*api.Client).RotateUser),
		newUserRevokeCommand())
}

// newPasswordCommand returns a command that stores a given password, or generates and prints one.
func newPasswordCommand(command *cobra.Command, message string, store func(*api.Client, context.Context, api.Login) error) *cobra.Command {
	var path string
	command.Flags().StringVar(&path, "new-password-file", "", "`file` with the new password (default: generate and print one)")
	return newAdminCommand(command, func(s *session, arguments []string) (err error) {
		login := api.Login{Name: arguments[0], Password: rand.Text()}
		if path != "" {
			if login.Password, err = readPasswordFile(path); err != nil {
				return err
			}
		}
		if err := store(s.client, s.ctx, login); err != nil {
			return err
		}
		if path != "" {
			return s.printMessage(map[string]string{"name": login.Name}, message, login.Name)
		}
		return s.printMessage(login, message+"\nPassword, shown only now: %s", login.Name, login.Password)
	})
}

func newUserImportCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "import FILE",
		Short: "Create many users, or replace their passwords",
		Long: `Create many users, or replace their passwords. FILE, or - for standard input, has one user per line:
CSV with the columns name and password, or JSON Lines with those fields. The whole file is checked
before any user is stored, and repeating an import is safe.`,
		Example: "  pacelog user import trucks.csv",
	}, func(s *session, arguments []string) error {
		input, err := openInput(s.command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		logins, err := readLogins(input)
		if err != nil {
			return fmt.Errorf("%w; no user was imported", err)
		}
		bar := s.newProgressBar("importing users", len(logins))
		err = s.client.ImportUsers(s.ctx, logins, func(storedCount int) { _ = bar.Set(storedCount) })
		_ = bar.Finish()
		if err != nil {
			return err
		}
		return s.printMessage(map[string]int{"user_count": len(logins)}, "Imported %s.", formatCount(len(logins), "user"))
	})
}

// readLogins reads an import file. Its errors quote nothing that could be a password.
func readLogins(input io.Reader) ([]api.Login, error) {
	var logins []api.Login
	nameLines := map[string]int{}
	for lines := newLineReader(input); ; {
		line, err := lines.readLine()
		if err == io.EOF && len(logins) == 0 {
			return nil, errors.New("the file lists no user")
		} else if err == io.EOF {
			return logins, nil
		}
		var login api.Login
		if err == nil {
			login, err = parseLogin(line)
		}
		isHeader := len(logins) == 0 && strings.EqualFold(login.Password, "password")
		switch {
		case err != nil:
		case login == api.Login{} || isHeader && slices.Contains([]string{"name", "user", "username"}, strings.ToLower(login.Name)):
			continue
		case len(logins) == 0 && strings.EqualFold(login.Name, "password") || isHeader:
			err = errors.New("looks like a header, which must be name,password")
		case controller.ValidateUserName(login.Name) != nil:
			err = errors.New("has an invalid name: expected 1 to 128 ASCII letters, digits or any of . _ @ + -")
		case controller.ValidateLogin(login.Name, login.Password) != nil:
			err = fmt.Errorf("needs a password of 1 to %d bytes", controller.MaxPasswordBytes)
		case nameLines[login.Name] != 0:
			err = fmt.Errorf("repeats the user of line %d", nameLines[login.Name])
		case len(logins) == controller.MaxUsers:
			err = fmt.Errorf("is past the limit of %d users", controller.MaxUsers)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d %w", lines.lineNumber, err)
		}
		nameLines[login.Name] = lines.lineNumber
		logins = append(logins, login)
	}
}

// parseLogin returns the zero Login for a spreadsheet's empty row.
func parseLogin(line []byte) (login api.Login, err error) {
	if !utf8.Valid(line) {
		return login, errNotUTF8
	}
	if bytes.HasPrefix(bytes.TrimSpace(line), []byte("{")) {
		if json.Unmarshal(line, &login) != nil || login.Name == "" {
			return login, errors.New(`is not a JSON object with the strings "name" and "password"`)
		}
		return login, nil
	}
	// A name contains no delimiter, so the first one on the line is the file's.
	reader := csv.NewReader(bytes.NewReader(line))
	if index := bytes.IndexAny(line, ",;\t"); index >= 0 {
		reader.Comma = rune(line[index])
	}
	fields, err := reader.Read()
	if err != nil || len(fields) < 2 || strings.Join(fields[2:], "") != "" {
		return login, errors.New("does not have exactly two CSV fields, name and password")
	}
	if fields[1] != strings.TrimSpace(fields[1]) {
		return login, errors.New("has spaces around the password; remove them, or use JSON Lines if they belong to it")
	}
	return api.Login{Name: strings.TrimSpace(fields[0]), Password: fields[1]}, nil
}

func newUserListCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the user names",
		Example: "  pacelog user list",
	}, func(s *session, _ []string) error {
		_, err := show(s, func() (*api.Users, error) { return s.client.ListUsers(s.ctx) }, func(w io.Writer, list *api.Users) {
			for _, name := range list.Users {
				fmt.Fprintln(w, name)
			}
		})
		return err
	})
}

func newUserRevokeCommand() *cobra.Command {
	return addForceFlag(newAdminCommand(&cobra.Command{
		Use:     "revoke USER",
		Short:   "Delete a user and close the user's connections",
		Example: "  pacelog user revoke truck-17",
	}, func(s *session, arguments []string) error {
		if err := s.confirm("This deletes user %q with its ACLs and closes its connections.", arguments[0]); err != nil {
			return err
		}
		if err := s.client.RevokeUser(s.ctx, arguments[0]); err != nil {
			return err
		}
		return s.printMessage(map[string]string{"name": arguments[0]}, "Revoked user %s.", arguments[0])
	}))
}
