package node

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"pacelog/internal/node/group"
)

// accessField returns the unexported field at the dotted fieldPath of the struct that owner points to. A whole-node
// test injects faults through it, so that the components need no setters.
func accessField[T any](owner any, fieldPath string) *T {
	field := findField(owner, fieldPath)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

func findField(owner any, fieldPath string) reflect.Value {
	field := reflect.ValueOf(owner)
	for name := range strings.SplitSeq(fieldPath, ".") {
		field = reflect.Indirect(field).FieldByName(name)
		if !field.IsValid() {
			panic(fmt.Sprintf("%T has no field %s", owner, fieldPath))
		}
	}
	return field
}

// accessGroupField is accessField for the state that the package packageName attaches to g.
func accessGroupField[T any](g *group.Group, packageName, fieldPath string) *T {
	fields := *accessField[[]reflect.StructField](&group.Registry, "fields")
	index := slices.IndexFunc(fields, func(field reflect.StructField) bool { return field.Type.String() == packageName+".groupState" })
	states := reflect.NewAt(reflect.StructOf(fields), *accessField[unsafe.Pointer](&g.Attachments, "values"))
	return accessField[T](states.Elem().Field(index).Addr().Interface(), fieldPath)
}
