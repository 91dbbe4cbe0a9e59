package kafka

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"hash"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// The protocol's numbers of the SCRAM mechanisms.
const (
	mechanismSHA256 = 1
	mechanismSHA512 = 2
)

var scramHashes = map[int8]func() hash.Hash{mechanismSHA256: sha256.New, mechanismSHA512: sha512.New}

func (c *call) handleDescribeCredentials(request *kmsg.DescribeUserSCRAMCredentialsRequest) *kmsg.DescribeUserSCRAMCredentialsResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	response := &kmsg.DescribeUserSCRAMCredentialsResponse{}
	catalog, err := c.getAuthorizedCatalog(auth.Describe)
	var names []string
	for _, user := range request.Users {
		names = append(names, user.Name)
	}
	if err == nil && len(names) == 0 {
		if names = catalog.GetUserNames(); len(names) > maxListedEntries {
			err = refuse(kerr.InvalidRequest, fmt.Sprintf("the cluster has more than %d users; name them, or use pacelog user list", maxListedEntries))
		}
	}
	if response.ErrorCode, response.ErrorMessage = describeClusterError(err); err != nil {
		return response
	}
	for _, name := range removeRepeats(names, func(name string) string { return name }) {
		result := kmsg.DescribeUserSCRAMCredentialsResponseResult{User: name, CredentialInfos: describeCredentials(catalog.GetUser(name))}
		if len(result.CredentialInfos) == 0 {
			result.ErrorCode, result.ErrorMessage = kerr.ResourceNotFound.Code, new("the user has no SCRAM credential")
		}
		if result.ErrorCode == 0 || len(request.Users) > 0 {
			response.Results = append(response.Results, result)
		}
	}
	return response
}

// describeCredentials returns nothing for nil.
func describeCredentials(user *controller.User) (infos []kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo) {
	if user == nil {
		return nil
	}
	for mechanism, credential := range []controller.Credential{mechanismSHA256: user.SHA256, mechanismSHA512: user.SHA512} {
		if !credential.IsZero() {
			infos = append(infos, kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo{Mechanism: int8(mechanism), Iterations: int32(credential.Iterations)})
		}
	}
	return infos
}

// credentialChange is all that a request changes of one user. It is applied whole or not at all.
type credentialChange struct {
	controller.AlterCredentials
	err error
}

func (c *credentialChange) setCredential(mechanism int8, credential controller.Credential) {
	switch target := map[int8]**controller.Credential{mechanismSHA256: &c.SHA256, mechanismSHA512: &c.SHA512}[mechanism]; {
	case target == nil:
		c.err = refuse(kerr.UnsupportedSaslMechanism, fmt.Sprintf("SCRAM mechanism %d is not 1 (SCRAM-SHA-256) or 2 (SCRAM-SHA-512)", mechanism))
	case *target != nil:
		c.err = refuse(kerr.DuplicateResource, "the request changes one credential twice")
	default:
		*target = &credential
	}
}

func parseCredentialChanges(request *kmsg.AlterUserSCRAMCredentialsRequest) (changes []*credentialChange) {
	changesByName := map[string]*credentialChange{}
	getChange := func(name string) *credentialChange {
		if changesByName[name] == nil {
			changesByName[name] = &credentialChange{AlterCredentials: controller.AlterCredentials{Name: name}}
			changes = append(changes, changesByName[name])
		}
		return changesByName[name]
	}
	for _, deletion := range request.Deletions {
		getChange(deletion.Name).setCredential(deletion.Mechanism, controller.Credential{})
	}
	for _, upsertion := range request.Upsertions {
		change := getChange(upsertion.Name)
		var credential controller.Credential
		if newHash := scramHashes[upsertion.Mechanism]; newHash != nil {
			credential = controller.NewCredential(newHash, upsertion.SaltedPassword, upsertion.Salt, int(upsertion.Iterations))
			if expectedBytes := newHash().Size(); len(upsertion.SaltedPassword) != expectedBytes {
				change.err = refuse(kerr.UnacceptableCredential, fmt.Sprintf("the salted password has %d bytes, expected %d", len(upsertion.SaltedPassword), expectedBytes))
			}
		}
		change.setCredential(upsertion.Mechanism, credential)
	}
	return changes
}

func (c *call) handleAlterCredentials(request *kmsg.AlterUserSCRAMCredentialsRequest) *kmsg.AlterUserSCRAMCredentialsResponse {
	defer c.limitCommandTime(int32(maxCommandTimeout.Milliseconds()))()
	_, requestErr := c.getCluster5Catalog(auth.Alter, "AlterUserScramCredentials")
	changes := parseCredentialChanges(request)
	isOwn := func(change *credentialChange) bool { return change.Name == c.principal.Name }
	results := runPerTopic(changes, func(change **credentialChange) string { return (*change).Name }, func(change **credentialChange) error {
		if requestErr != nil || isOwn(*change) {
			return requestErr
		}
		return c.alterCredentials(*change)
	})
	// The caller's own change ends its login, so it runs last.
	if index := slices.IndexFunc(changes, isOwn); index >= 0 && requestErr == nil {
		c.isChangingOwnLogin.Store(true)
		c.afterWrite = func() error {
			c.isChangingOwnLogin.Store(false)
			return nil
		}
		results[index] = c.alterCredentials(changes[index])
	}
	response := &kmsg.AlterUserSCRAMCredentialsResponse{}
	for index, err := range results {
		code, message := describeClusterError(err)
		response.Results = append(response.Results, kmsg.AlterUserSCRAMCredentialsResponseResult{User: changes[index].Name, ErrorCode: code, ErrorMessage: message})
	}
	return response
}

func (c *call) alterCredentials(change *credentialChange) error {
	if change.err != nil {
		return change.err
	}
	switch err := c.awaitCommand(controller.Command{AlterCredentials: &change.AlterCredentials}); {
	case hasCommandError(err, controller.CodeNotFound):
		return refuse(kerr.ResourceNotFound, err.Error())
	case hasCommandError(err, controller.CodeInvalid):
		return refuse(kerr.UnacceptableCredential, err.Error())
	default:
		return err
	}
}
