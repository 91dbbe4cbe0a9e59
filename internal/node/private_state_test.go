package node

import (
	"fmt"
	"reflect"
	"strings"
)

// accessField returns the unexported field at the dotted fieldPath of the struct that owner points to. A whole-node
// test injects faults through it, so that the packages below export nothing for tests alone.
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
