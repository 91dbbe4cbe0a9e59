package sim

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// orderIndependentFunctions iterate over a map, and have the same result and side effects in any order.
var orderIndependentFunctions = strings.Fields(`
	controller.CountCredentials controller.GetACLs controller.ListNodeGroups controller.canLeaveRack controller.addUnlistedGroups controller.listTopics controller.getNodeCount controller.getRackLimit
	controller.GetHighestTerm controller.TranslateOwners recovery.getHighestAnnouncedTerm
	grouploads.MeasureStoredBytes memfs.copyEntries memory.getLargestIdleShare metadata.evictOlderHalf
	leadership.assessLoad leadership.hasExcessTraffic
	leaders.listMetadataPlacements recovery.areAllGroupsHeld recovery.readQuarantinedGeneration routing.GetLiveNodes
	raft.getMaxRisk replica.hasProducerCount routing.DropDeletedRoutes
	transactions.answerCommitQuery
	sim.addReportCounts sim.decommissionNode sim.noteIncarnation sim.recordTopicConfigs
`)

// TestMapOrderReachesNoRun is static, because a replay finds map order only in the rare run where it matters,
// and then only by chance.
func TestMapOrderReachesNoRun(t *testing.T) {
	t.Parallel()
	listing, err := exec.Command("go", "list", "-deps", "-export", "-f", "{{.ImportPath}}\t{{.Export}}\t{{.Dir}}\t{{join .GoFiles \" \"}}", ".").Output()
	require.NoError(t, err)
	fileSet, exportPaths := token.NewFileSet(), map[string]string{}
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) })}
	for line := range strings.Lines(string(listing)) { // dependencies come first
		fields := strings.Split(line, "\t")
		importPath := fields[0]
		// The simulator replaces the transport.
		if exportPaths[importPath] = fields[1]; !strings.HasPrefix(importPath, "pacelog/") || importPath == "pacelog/internal/transport" {
			continue
		}
		var files []*ast.File
		for name := range strings.FieldsSeq(fields[3]) {
			file, err := parser.ParseFile(fileSet, filepath.Join(fields[2], name), nil, 0)
			require.NoError(t, err)
			files = append(files, file)
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
		_, err := config.Check(importPath, fileSet, files, info)
		require.NoError(t, err)
		for _, file := range files {
			for _, declaration := range file.Decls {
				function, isFunction := declaration.(*ast.FuncDecl)
				if isFunction && strings.HasPrefix(importPath, "pacelog/internal/node") && startsGoroutine(function) {
					t.Errorf("%s.%s starts a goroutine; use Loop.Go", importPath, function.Name.Name)
				}
				if !isFunction || !usesMapOrder(function, info) {
					continue
				}
				if name := path.Base(importPath) + "." + function.Name.Name; !slices.Contains(orderIndependentFunctions, name) {
					t.Errorf("%s iterates over a map; sort the keys, or add it to orderIndependentFunctions if the order has no effect", name)
				}
			}
		}
	}
}

// usesMapOrder reports a range over a map, or an iterator of package maps that is not sorted at once.
func usesMapOrder(function *ast.FuncDecl, info *types.Info) (isFound bool) {
	ast.Inspect(function, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.RangeStmt:
			_, isMap := info.TypeOf(node.X).Underlying().(*types.Map)
			isFound = isFound || isMap
		case *ast.CallExpr:
			name := types.ExprString(node.Fun)
			isFound = isFound || slices.Contains([]string{"maps.All", "maps.Keys", "maps.Values"}, name)
			return !strings.HasPrefix(name, "slices.Sorted")
		}
		return true
	})
	return isFound
}

func startsGoroutine(function *ast.FuncDecl) bool {
	for node := range ast.Preorder(function) {
		if _, isGo := node.(*ast.GoStmt); isGo {
			return true
		}
	}
	return false
}
