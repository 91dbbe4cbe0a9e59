package admin

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"pacelog/internal/api"
)

var shouldUpdate = flag.Bool("update", false, "rewrite openapi.yaml from the routes")

var routeSummaries = map[string]string{
	"POST /cluster/init":                   "Found the cluster once all seeds are reachable; idempotent",
	"POST /cluster/finalize-upgrade":       "Raise the cluster version once every node runs this release; idempotent",
	"GET /version":                         "The current version, for the If-Match header of a change; any user may ask",
	"GET /cluster/status":                  "Whether the cluster is healthy, and why not",
	"GET /cluster/summary":                 "Each node's counters; subtract two samples for rates and percentiles",
	"GET /cluster/leader-changes":          "The latest 200 elections with their reasons, newest first",
	"GET /cluster/kafka-listeners":         "Where each node accepts Kafka connections",
	"GET /cluster/config":                  "Every cluster setting",
	"PATCH /cluster/config":                "Set or unset cluster settings",
	"GET /nodes":                           "All nodes, decommissioned ones included",
	"POST /nodes/drain":                    "Make nodes give up their leaderships; does not wait",
	"POST /nodes/undrain":                  "Let nodes lead again",
	"POST /nodes/safe-to-stop":             "Whether the nodes can be stopped together now; changes nothing",
	"GET /nodes/{node}/report":             "One node's own report",
	"PUT /nodes/{node}/decommission":       "Start moving a live or dead node's replicas away; idempotent",
	"GET /nodes/{node}/decommission":       "Progress of a decommissioning, and the reasons for a stall",
	"DELETE /nodes/{node}/decommission":    "Cancel a decommissioning",
	"GET /topics":                          "All topics",
	"PUT /topics/{topic}":                  "Create a topic, and wait up to 10 s for its leaders; config must set cleanup.policy",
	"GET /topics/{topic}":                  "A topic's settings and groups, and how far back its whole history goes",
	"PATCH /topics/{topic}":                "Change a topic's settings, group count or replica count",
	"DELETE /topics/{topic}":               "Delete a topic; unless purge is true, it can be undeleted until purge_time",
	"GET /deleted-topics":                  "The topics that can be undeleted",
	"POST /topics/{topic}/undelete":        "Give the last deleted topic of this name, or the one with topic_id, its name back",
	"POST /topics/{topic}/purge":           "Abandon the unfinished restore of this name, or else remove the records of all deleted topics of this name, or only those of topic_id",
	"POST /topics/{topic}/compact":         "Commit a compaction point in every group now",
	"GET /groups":                          "All groups, or those of one topic",
	"GET /groups/{group}":                  "A group with its replicas and leader changes",
	"POST /groups/{group}/transfer-leader": "Move a group's leadership",
	"POST /groups/{group}/verify":          "Compare the replicas' records for about 5 s; repeat from next_offset until end_offset",
	"POST /groups/{group}/recover":         "Restore a group that has lost its majority for good; a dry run without confirmation",
	"GET /consumer-groups":                 "All consumer groups, with their lag by topic",
	"GET /consumer-groups/detail":          "A consumer group's members, and its lag in each partition",
	"GET /forgotten-groups":                "Groups that have replicas but no topic, after a recovery of the metadata group",
	"POST /forgotten-groups/adopt":         "Create a topic from forgotten groups; config must set cleanup.policy",
	"POST /forgotten-groups/delete":        "Delete forgotten groups and their records",
	"GET /users":                           "All user names",
	"POST /users":                          "Store SCRAM credentials atomically; mode is create, rotate, upsert, or register for users without credentials",
	"DELETE /users/{user}":                 "Revoke a user, and remove the ACLs that name exactly that user",
	"POST /users/revoke-all":               "Delete every user and ACL, and revoke the admin certificates before the caller's; idempotent",
	"GET /acls":                            "All ACLs",
	"POST /acls":                           "Grant or, with is_denied, deny a right to a user, or to a user prefix that ends in *, on a resource of type topic, consumer-group, transactional-id or cluster; topic_prefix instead covers all types",
	"POST /acls/remove":                    "Remove an ACL, given as it is listed",

	"GET /backup/catalog":                                           "Topics, settings, users with their SCRAM verifiers, and ACLs",
	"POST /backup/groups/{id}/snapshot":                             "A group's committed state; only its leader answers",
	"POST /backup/snapshots":                                        "The committed states of groups that this node leads; if they are large, only those of the first groups",
	"POST /backup/groups/{id}/commits":                              "The groups in which a transaction coordinator has committed since a position; it can also hold new commits back",
	"POST /backup/groups/{id}/blocks":                               "The first stored blocks of a range, from the node that took the snapshot",
	"GET /backup/groups/{id}/producers/{file}/{position}":           "A part of one of a snapshot's producer files, from the node that took it",
	"POST /restore":                                                 "Begin a restore of the cluster or of one topic, add its users or ACLs, or finish it; idempotent",
	"PUT /restore/{backup}/groups/{id}/replica/{offset}":            "Create this node's replica from a snapshot's state and a log start, and list what it lacks; idempotent",
	"POST /restore/{backup}/groups/{id}/blocks":                     "Store blocks in this node's replica; idempotent",
	"PUT /restore/{backup}/groups/{id}/producers/{file}/{position}": "Store a part of a producer file in this node's replica; idempotent",
}

var parameterDescriptions = map[string]string{
	"id": "A group ID.", "backup": "A backup's ID.", "file": "The name of a producer file.", "position": "A position in bytes.",
	"If-Match": "The ETag of GET /version, or of the topic, the settings, or the list of topics, nodes, users or ACLs. The change gets 412 " +
		"if a later command has named the same entity. Without it, a change that can delete records gets 428.",
	"topic_id":                  "The id from the topic's description. A topic that was created again under the same name is then kept.",
	api.MaxClusterVersionHeader: "The newest cluster version whose catalog the caller saves whole; 5 by default. A newer cluster refuses the request.",
	"node":                      "A node ID.", "topic": "A topic name.", "user": "A user name.", "name": "A consumer group's name; required.",
	"group": "TOPIC:PARTITION, a group ID, or metadata.", "replicas": "true includes every replica's report.",
}

type object = map[string]any

func (jsonHandler[Body, Response]) getTypes() (body, response reflect.Type) {
	return reflect.TypeFor[Body](), reflect.TypeFor[Response]()
}

// schemaSet holds the schemas of struct types by name.
type schemaSet object

func (s schemaSet) getSchema(t reflect.Type) object {
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case t == reflect.TypeFor[[]byte]():
		return object{"type": "string", "contentEncoding": "base64"}
	case kind == reflect.Pointer:
		return object{"oneOf": []object{s.getSchema(t.Elem()), {"type": "null"}}}
	case kind == reflect.Slice || kind == reflect.Array:
		return object{"type": "array", "items": s.getSchema(t.Elem())}
	case kind == reflect.Map:
		return object{"type": "object", "additionalProperties": s.getSchema(t.Elem())}
	case kind == reflect.Struct:
		name := strings.TrimPrefix(t.String(), "api.")
		if strings.HasPrefix(t.PkgPath(), "pacelog/internal/node/") {
			name = "node." + t.Name() // generated clients use these names, so they do not follow the package layout
		}
		s[name] = object{"type": "object", "properties": s.getProperties(t)}
		return object{"$ref": "#/components/schemas/" + name}
	case kind == reflect.String:
		return object{"type": "string"}
	case kind == reflect.Bool:
		return object{"type": "boolean"}
	case kind == reflect.Float64:
		return object{"type": "number"}
	}
	return object{"type": "integer"}
}

func (s schemaSet) getProperties(t reflect.Type) object {
	properties := object{}
	for _, field := range reflect.VisibleFields(t) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case field.Anonymous || !field.IsExported() || name == "-":
		case options == "string":
			properties[name] = object{"type": "string"}
		case name == "":
			properties[field.Name] = s.getSchema(field.Type)
		default:
			properties[name] = s.getSchema(field.Type)
		}
	}
	return properties
}

func (s schemaSet) getContent(t reflect.Type) object {
	if t == reflect.TypeFor[api.Binary]() {
		return object{api.BinaryContentType: object{}}
	}
	return object{"application/json": object{"schema": s.getSchema(t)}}
}

func buildOpenAPI(t *testing.T) object {
	schemas, paths := schemaSet{}, map[string]object{}
	routes := new(Service).getRoutes()
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		method, path, _ := strings.Cut(pattern, " ")
		key := method + " " + strings.TrimPrefix(path, api.PathPrefix)
		require.Contains(t, routeSummaries, key)
		body, response := routes[pattern].(interface{ getTypes() (_, _ reflect.Type) }).getTypes()
		operation := object{"summary": routeSummaries[key], "responses": object{
			"200": object{"description": "Success", "content": schemas.getContent(response)}, "default": object{"$ref": "#/components/responses/Error"},
		}}
		if body != reflect.TypeFor[api.Empty]() {
			operation["requestBody"] = object{"content": schemas.getContent(body)}
		}
		var parameters []object
		addParameter := func(name, location string) {
			parameters = append(parameters, object{"name": name, "in": location, "required": location == "path", "description": parameterDescriptions[name], "schema": object{"type": "string"}})
			operation["parameters"] = parameters
		}
		for _, match := range regexp.MustCompile(`\{(\w+)\}`).FindAllStringSubmatch(path, -1) {
			addParameter(match[1], "path")
		}
		for _, name := range queryParameters[key] {
			addParameter(name, "query")
		}
		if api.TakesVersion(method, strings.TrimPrefix(path, api.PathPrefix)) {
			addParameter("If-Match", "header")
		}
		if strings.HasSuffix(path, "/snapshot") {
			addParameter(api.MaxClusterVersionHeader, "header")
		}
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = operation
	}
	return object{
		"openapi": "3.1.0",
		"info": object{"title": "pacelog admin API", "version": "1", "description": "Any node answers for the whole cluster. " +
			"A path with a topic needs the admin right on that topic; every other, except /v1/admin/version, needs it on the empty prefix. " +
			"Unknown fields are refused."},
		"security": []object{{"basic": []string{}}, {"bearer": []string{}}, {"adminCertificate": []string{}}, {}},
		"paths":    paths,
		"components": object{
			"securitySchemes": object{"basic": object{"type": "http", "scheme": "basic"}, "bearer": object{"type": "http", "scheme": "bearer"}, "adminCertificate": object{"type": "mutualTLS"}},
			"responses": object{"Error": object{
				"description": "A refusal. Nothing was changed, unless the code is outcome_unknown.", "content": schemas.getContent(reflect.TypeFor[api.Error]()),
			}},
			"schemas": schemas,
		},
	}
}

func TestOpenAPIMatchesTheRoutes(t *testing.T) {
	expected := bytes.NewBufferString("# Generated by: go test ./internal/admin -run OpenAPI -update\n")
	encoder := yaml.NewEncoder(expected)
	encoder.SetIndent(2)
	require.NoError(t, encoder.Encode(buildOpenAPI(t)))
	if *shouldUpdate {
		require.NoError(t, os.WriteFile("openapi.yaml", expected.Bytes(), 0o644))
		return
	}
	require.True(t, bytes.Equal(expected.Bytes(), OpenAPI), "openapi.yaml is out of date; run: go test ./internal/admin -run OpenAPI -update")
}
