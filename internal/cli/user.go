package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"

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
		newUserRegisterCommand(), newUserImportCommand(), newUserListCommand(),
		newPasswordCommand(&cobra.Command{
			Use:     "rotate USER",
			Short:   "Replace a user's password",
			Example: "  pacelog user rotate truck-17",
		}, "Replaced the password of user %s.", (*api.Client).RotateUser),
		newUserRevokeCommand(), newUserRevokeAllCommand())
}

// newPasswordCommand returns a command that stores a given password, or generates and prints one.
func newPasswordCommand(command *cobra.Command, message string, store func(*api.Client, context.Context, api.Login) error) *cobra.Command {
	var path string
	command.Flags().StringVar(&path, "new-password-file", "", "`file` with the new password (default: generate and print one)")
	return newAdminCommand(command, func(s *session, arguments []string) (err error) {
		login := api.Login{Name: arguments[0], Password: rand.Text()}
		if path != "" {
			if login.Password, err = readNewPasswordFile(path); err != nil {
				return err
			}
		}
		if err := store(s.client, s.ctx, login); err != nil {
			if path == "" && mayHaveTakenEffect(err) {
				return errors.Join(err, s.printMessage(unconfirmedLogin{login, true},
					"User %s may or may not have the new password.\nPassword, shown only now: %s", login.Name, login.Password))
			}
			return err
		}
		if path != "" {
			return s.printMessage(map[string]string{"name": login.Name}, message, login.Name)
		}
		return s.printMessage(login, message+"\nPassword, shown only now: %s", login.Name, login.Password)
	})
}

// unconfirmedLogin is a generated password that a failed command may have stored.
type unconfirmedLogin struct {
	api.Login
	IsOutcomeUnknown bool `json:"is_outcome_unknown"`
}

// mayHaveTakenEffect returns false only if err shows that a request changed nothing.
func mayHaveTakenEffect(err error) bool {
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return refusal.Code == api.CodeOutcomeUnknown || refusal.StatusCode >= http.StatusInternalServerError && refusal.Code != api.CodeUnavailable
	}
	if failure, isFailure := errors.AsType[*connectionError](err); isFailure {
		return !failure.wasUnsent && isTransient(err)
	}
	return !errors.As(err, new(*controller.Error))
}

func newUserRegisterCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:     "register NAME...",
		Short:   "Create users without a password, who log in by certificate or token; existing ones stay as they are",
		Example: "  pacelog user register billing truck-17\n  xargs pacelog user register < names.txt",
	}, func(s *session, names []string) error {
		if err := s.client.RegisterUsers(s.ctx, names); err != nil {
			return err
		}
		return s.printMessage(map[string]int{"user_count": len(names)}, "Registered %s.", formatCount(len(names), "user"))
	})
}

func newUserImportCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "import FILE",
		Short: "Create many users, or replace their passwords",
		Long: `Create many users, or replace their passwords. FILE, or - for standard input, has one user per line:
CSV that starts with the header name,password, or JSON Lines with those fields. The whole file is checked
before any user is stored, and repeating an import is safe. A repeated header is skipped. Any other header, a total, or a
placeholder such as #N/A for a password, is an error.`,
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

func newUserListCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the user names",
		Example: "  pacelog user list",
	}, func(s *session, _ []string) error {
		_, err := show(s, func() (*api.Users, error) { return s.client.ListUsers(s.ctx) }, func(w io.Writer, list *api.Users) {
			s.warnIfUnconfirmed(list.IsUnconfirmed)
			for _, name := range list.Users {
				fmt.Fprintln(w, name)
			}
		})
		return err
	})
}

func newUserRevokeCommand() *cobra.Command {
	return addForceFlag(newAdminCommand(&cobra.Command{
		Use:   "revoke USER",
		Short: "Delete a user and close the user's connections",
		Long: `Delete a user and close the user's connections. The command succeeds only once no node can admit the user.
Otherwise it names the nodes that have not confirmed the change. A repetition asks them again, and
reports that the user does not exist once all have confirmed.`,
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

func newUserRevokeAllCommand() *cobra.Command {
	return addForceFlag(newAdminCommand(&cobra.Command{
		Use:     "revoke-all",
		Short:   "Delete every user and ACL, and revoke the admin certificates before the one in --tls-dir",
		Example: "  pacelog user revoke-all --tls-dir certs/admin",
	}, func(s *session, _ []string) error {
		if err := s.confirm("This deletes every user and ACL, and revokes the admin certificates before the one in --tls-dir."); err != nil {
			return err
		}
		if err := s.client.RevokeAll(s.ctx); err != nil {
			return err
		}
		return s.printMessage(api.Empty{}, "Revoked all users, ACLs and older admin certificates.")
	}))
}
