package contingency

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// An auditor of the seal may skip the replicas' search: see doc.go.
func TestTheCheckUsesNothingOfTheReplicasSearch(t *testing.T) {
	positions := token.NewFileSet()
	names, _ := filepath.Glob("*.go")
	var files []*ast.File
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(positions, name, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	// Without an importer it finds all that the package itself declares, and its errors are about the rest.
	info, config := &types.Info{Uses: map[*ast.Ident]types.Object{}}, types.Config{Error: func(error) {}}
	_, _ = config.Check("contingency", positions, files, info)
	searches := func(at token.Pos) bool { return strings.HasPrefix(positions.Position(at).Filename, "screen") }
	seen := 0
	for use, object := range info.Uses {
		if !searches(object.Pos()) {
			continue
		}
		seen++
		if !searches(use.Pos()) {
			t.Errorf("%s uses %s", positions.Position(use.Pos()), use.Name)
		}
	}
	if seen < 1000 {
		t.Errorf("only %d uses of the search were found", seen)
	}
}
