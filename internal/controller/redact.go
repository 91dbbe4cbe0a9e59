package controller

// GetRedacted returns the command's parameters without verifiers, secrets and the caller's credentials, for the audit log.
func (c *Command) GetRedacted() any {
	switch {
	case c.PutUsers != nil:
		return map[string]any{"mode": c.PutUsers.Mode, "users": listUserNames(c.PutUsers.Users)}
	case c.AlterCredentials != nil:
		changes := map[string]string{"user": c.AlterCredentials.Name}
		addChange := func(mechanism string, credential *Credential) {
			if credential != nil && credential.IsZero() {
				changes[mechanism] = "deleted"
			} else if credential != nil {
				changes[mechanism] = "set"
			}
		}
		addChange("scram_sha_256", c.AlterCredentials.SHA256)
		addChange("scram_sha_512", c.AlterCredentials.SHA512)
		return changes
	case c.Restore != nil:
		step := *c.Restore
		step.Users = nil
		return map[string]any{"step": step, "users": listUserNames(c.Restore.Users)}
	}
	redacted := *c
	redacted.Caller, redacted.Version, redacted.KeepsRecords, redacted.OfferDecoySecret = nil, nil, false, nil
	return redacted
}

func listUserNames(users []User) (names []string) {
	for _, user := range users {
		names = append(names, user.Name)
	}
	return names
}
