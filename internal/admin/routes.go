package admin

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// OpenAPI describes the admin endpoints, as a complete OpenAPI document in YAML.
//
//go:embed openapi.yaml
var OpenAPI []byte

// Limits on request bodies. The larger ones hold controller.MaxUsersPerCommand users, and the largest block.
const (
	maxBodyBytes       = 1 << 20
	maxUsersBodyBytes  = 32 << 20
	maxBinaryBodyBytes = 65 << 20
)

// ServeHTTP serves the paths under api.PathPrefix, and checks the rights of the authenticated caller.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.mux.ServeHTTP(writer, s.attachAuditLog(request))
}

// getRoutes returns the handlers by pattern. A route with a {topic} needs the admin right on that topic;
// api.VersionPath needs only a login; every other needs the right on the empty prefix.
func (s *Service) getRoutes() map[string]http.Handler {
	const prefix = " " + api.PathPrefix
	routes := map[string]http.Handler{
		"POST" + prefix + "/cluster/init":                   serveJSON(s.initCluster),
		"POST" + prefix + "/cluster/finalize-upgrade":       serveJSON(s.finalizeUpgrade),
		"GET" + prefix + api.VersionPath:                    serveJSON(s.getVersion),
		"GET" + prefix + "/cluster/status":                  serveJSON(s.getStatus),
		"GET" + prefix + "/cluster/summary":                 serveJSON(s.getSummary),
		"GET" + prefix + "/cluster/leader-changes":          serveJSON(s.getLeaderChanges),
		"GET" + prefix + "/cluster/kafka-listeners":         serveJSON(s.listKafkaListeners),
		"GET" + prefix + "/cluster/config":                  serveJSON(s.getSettings),
		"PATCH" + prefix + "/cluster/config":                serveJSON(s.alterSettings),
		"GET" + prefix + "/nodes":                           serveJSON(s.listNodes),
		"POST" + prefix + "/nodes/drain":                    serveJSON(s.drainNodes),
		"POST" + prefix + "/nodes/undrain":                  serveJSON(s.undrainNodes),
		"POST" + prefix + "/nodes/safe-to-stop":             serveJSON(s.checkSafeToStop),
		"GET" + prefix + "/nodes/{node}/report":             serveJSON(s.getNodeReport),
		"PUT" + prefix + "/nodes/{node}/decommission":       serveJSON(s.startDecommission),
		"GET" + prefix + "/nodes/{node}/decommission":       serveJSON(s.getDecommission),
		"DELETE" + prefix + "/nodes/{node}/decommission":    serveJSON(s.cancelDecommission),
		"GET" + prefix + "/topics":                          serveJSON(s.listTopics),
		"PUT" + prefix + "/topics/{topic}":                  serveJSON(s.createTopic),
		"GET" + prefix + "/topics/{topic}":                  serveJSON(s.describeTopic),
		"PATCH" + prefix + "/topics/{topic}":                serveJSON(s.alterTopic),
		"DELETE" + prefix + "/topics/{topic}":               serveJSON(s.deleteTopic),
		"POST" + prefix + "/topics/{topic}/compact":         serveJSON(s.compactTopic),
		"POST" + prefix + "/topics/{topic}/undelete":        serveJSON(s.undeleteTopic),
		"POST" + prefix + "/topics/{topic}/purge":           serveJSON(s.purgeTopic),
		"GET" + prefix + "/deleted-topics":                  serveJSON(s.listDeletedTopics),
		"GET" + prefix + "/groups":                          serveJSON(s.listGroups),
		"GET" + prefix + "/groups/{group}":                  serveJSON(s.describeGroup),
		"POST" + prefix + "/groups/{group}/transfer-leader": serveJSON(s.transferLeader),
		"POST" + prefix + "/groups/{group}/verify":          serveJSON(s.verifyGroup),
		"POST" + prefix + "/groups/{group}/recover":         serveJSON(s.recoverGroup),
		"GET" + prefix + "/consumer-groups":                 serveJSON(s.listConsumerGroups),
		"GET" + prefix + "/consumer-groups/detail":          serveJSON(s.describeConsumerGroup),
		"GET" + prefix + "/forgotten-groups":                serveJSON(s.listForgottenGroups),
		"POST" + prefix + "/forgotten-groups/adopt":         serveJSON(s.adoptTopic),
		"POST" + prefix + "/forgotten-groups/delete":        serveJSON(s.deleteForgottenGroups),
		"GET" + prefix + "/users":                           serveJSON(s.listUsers),
		"POST" + prefix + "/users":                          serveJSON(s.putUsers),
		"DELETE" + prefix + "/users/{user}":                 serveJSON(s.revokeUser),
		"POST" + prefix + "/users/revoke-all":               serveJSON(s.revokeAll),
		"GET" + prefix + "/acls":                            serveJSON(s.listACLs),
		"POST" + prefix + "/acls":                           serveJSON(s.addACL),
		"POST" + prefix + "/acls/remove":                    serveJSON(s.removeACL),
	}
	maps.Copy(routes, s.getBackupRoutes())
	return routes
}

// jsonHandler checks the caller's right, decodes the body, which may be empty, and encodes the result.
type jsonHandler[Body, Response any] func(*http.Request, *Body) (*Response, error)

func serveJSON[Body, Response any](serve func(*http.Request, *Body) (*Response, error)) http.Handler {
	return jsonHandler[Body, Response](serve)
}

func (h jsonHandler[Body, Response]) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var response *Response
	var encoded bytes.Buffer
	var body Body
	err := cmp.Or(checkRight(request), checkQuery(request))
	var versioned *http.Request
	if err == nil {
		versioned, err = attachVersion(writer, request)
	}
	if err == nil {
		err = decodeBody(writer, request, &body)
	}
	if err == nil {
		err = cmp.Or(auth.GetPermit(request.Context()).Check(), checkBackupRight(request)) // the body may have taken long
	}
	finishAudit := func() {}
	if err == nil {
		finishAudit = beginAudit(request, &body)
		response, err = h(versioned, &body)
	}
	auditRequest(request, &body, response, err)
	finishAudit()
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	if catalog, isCatalog := any(response).(*api.BackupCatalog); err == nil && isCatalog {
		_ = writeBackupCatalog(writer, catalog) // after an error the JSON is incomplete, so no client accepts it
		return
	}
	if content, isBinary := any(response).(*api.Binary); err == nil && isBinary {
		encoded = *bytes.NewBuffer(*content)
		writer.Header().Set("Content-Type", api.BinaryContentType)
	} else if err == nil {
		err = json.NewEncoder(&encoded).Encode(response) // before the status is sent, so that it can report a failure
	}
	if err != nil {
		apiError := toAPIError(err)
		if apiError.StatusCode == http.StatusServiceUnavailable {
			writer.Header().Set("Retry-After", "1")
		}
		if isOutdatedConnection(err) {
			writer.Header().Set("Connection", "close")
		}
		writer.WriteHeader(apiError.StatusCode)
		_ = json.NewEncoder(&encoded).Encode(apiError) // only strings
	}
	_, _ = encoded.WriteTo(writer) // an error means that the client is gone
}

func checkRight(request *http.Request) error {
	topic := request.PathValue("topic")
	principal, isVersion := auth.GetPrincipal(request.Context()), request.URL.Path == api.PathPrefix+api.VersionPath
	if principal != nil && (isVersion || principal.IsAllowed(controller.Admin, topic)) {
		return nil
	}
	if topic == "" {
		return newError(codeForbidden, "the request needs the admin right on the empty prefix")
	}
	return newError(codeForbidden, "the request needs the admin right on topic %.260q", topic)
}

// checkBackupRight keeps an operator from reading, through a backup, a topic that an ACL denies.
func checkBackupRight(request *http.Request) error {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 63)
	if err != nil || !strings.HasPrefix(request.URL.Path, api.PathPrefix+"/backup/") {
		return nil
	}
	return checkGroupBackupRight(request, ids.Group(id))
}

func checkGroupBackupRight(request *http.Request, id ids.Group) error {
	if principal := auth.GetPrincipal(request.Context()); principal.IsGroupDenied(controller.Consume, id) {
		return newError(codeForbidden, "user %q is denied the consume right on the topic of group %d; make the backup with the admin certificate", principal.Name, id)
	}
	return nil
}

// queryParameters holds the parameters of each route that has any.
var queryParameters = map[string][]string{
	"GET /groups": {"topic"}, "GET /consumer-groups/detail": {"name"}, "GET /nodes/{node}/report": {"replicas"},
	"DELETE /topics/{topic}": {"topic_id", "purge"},
}

func getQueryParameters(request *http.Request) []string {
	return queryParameters[strings.Replace(request.Pattern, api.PathPrefix, "", 1)]
}

// checkQuery keeps a parameter such as dry_run from being ignored.
func checkQuery(request *http.Request) error {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newError(controller.CodeInvalid, "invalid query: %.200v", err)
	}
	supported := getQueryParameters(request)
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if request.Pattern != "/" && (!slices.Contains(supported, name) || len(query[name]) > 1) {
			return newError(controller.CodeInvalid, "query parameter %.80q is unknown or repeated", name)
		}
	}
	return nil
}

func decodeBody(writer http.ResponseWriter, request *http.Request, body any) error {
	limit := int64(maxBodyBytes)
	switch body.(type) {
	case *api.PutUsersRequest, *controller.RestoreStep, *api.SnapshotBatchRequest:
		limit = maxUsersBodyBytes
	case *api.Binary:
		limit = maxBinaryBodyBytes
	}
	err := readBody(http.MaxBytesReader(writer, request.Body, limit), body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newError(codeTooLarge, "the request body exceeds %d bytes", limit)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return newError(api.CodeUnavailable, "the request body stalled; nothing was changed")
	}
	if err != io.EOF {
		return newError(controller.CodeInvalid, "invalid request body: %.300v", err)
	}
	return nil
}

// readBody returns io.EOF after a whole body.
func readBody(reader io.Reader, body any) error {
	content, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	if binary, isBinary := body.(*api.Binary); isBinary {
		*binary = content
		return io.EOF
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(body); err != nil {
		return err
	}
	// encoding/json silently keeps the last of two members with one name, which jsontext refuses.
	if err = jsontext.NewDecoder(bytes.NewBuffer(content), jsontext.AllowInvalidUTF8(true)).SkipValue(); err != nil {
		return err
	}
	_, err = decoder.Token()
	return cmp.Or(err, errors.New("data follows the JSON value"))
}
